# `ferry watch` cancelled the allocations to which files were coming home

**Symptom.** A job had outlasted its cancelled first allocation in second ones. It ended with 125, and its files stayed in their store. Both agents had got SIGTERM during the return.

**Cause.** Once the job was ending, the watch cancelled the second allocations, so that they would not keep its output for a day. It did not ask whether a launcher was at work. A small return was usually over before the next poll.
The same watch gave borrowed machines back as soon as the job's contact file had gone, which is before the return too.

**Fix.** The launcher's own watch ends no allocation until the launcher sends it SIGTERM, or no longer reads its messages.

**Test.** `sites/watch-cancels-during-return`.

**Found by.** One failure of `sites/first-allocation-ends-before-job`, on a machine at load 170.
