# Example programs that a test can stop, and still compare

A test needs a job that lives until its moves are done, on 2 cores or on 32, and an answer to compare
with an undisturbed run's.

## How long a job runs

| Option | Verdict |
|---|---|
| A fixed, generous number of steps | Only reasoned about. It wastes time on a fast machine, and on a slow one the job ends under the test |
| Stop by the clock | Only reasoned about. Nothing to compare with |
| Stop when a file appears, and print the number of steps | Chosen. Rank 0 looks for the file and the periodic reduction spreads the word. The reference then runs that many steps |

Senders that never wait cannot share a reduction with their receiver, or they would wait for it. So
the generator's sinks learn the last step from a word in each message, which stays out of the digest.

## What the digest may depend on

Wildcard receives fill buffers in an order that timing decides, so the generator adds up the hashes
of one step's messages instead of chaining them. Order is checked apart, by a number for each pair.
Its reductions are of integers and so have one right answer. The ocean model prints floating-point
sums to the last bit, and those do show a changed order: one rank and six gave energies of
3.8493177801236164e-2 and 3.8493177801236254e-2 for fields that were identical.

## Two wrong guesses in the ocean model

**That 2,000 good steps meant a stable scheme.** It conserved water and tracers to 1e-11 and looked
steady for 100,000 steps. Then the energy on a grid of 128 rose from 0.059 to 7.5 by step 250,000,
which a soak test reaches in half a minute. The water that crosses a face used the mean height of
both cells. With the height of the cell that it leaves, the energy stayed at 0.05875818548204583, give
or take the last digit or two, from step 200,000 to step 450,000.

**That without -ffast-math the compiler keeps to one sine.** One rank and six agreed on a grid of 128
and differed on a grid of 50. gfortran had called glibc's vector cosine for pairs of cells and the
scalar one for the odd cell at a tile's edge, and they differ in the last bit. `-nostdinc` hides the
vector versions.
