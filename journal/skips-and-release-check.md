# Skips, and the release check

## A skip hid a broken feature

Dirty tracking only saves time: without it a move compares digests, and is still right. So the source
dropped the tracker's error, and the one test that started a tracker skipped on any error. With
`DirtyTracker::start` made to fail always, every test passed.

| Option | Verdict |
|---|---|
| Compare the kernel's version with 6.7 | No: distributions backport features, and can configure them out |
| A mode for CI in which any skip off a list fails | No: the list depends on the machine, and other runs would still hide the bug |
| Ask `ferry check` | No: it shares the code under test |
| Ask the kernel in the test, by the raw system call | Chosen |

Two faults were planted on Linux 7.3:

| Fault | Unit tests that fail | System tests that fail | `ferry check` |
|---|---|---|---|
| The tracker never starts | 4 | 2 | warns |
| It starts, but protecting pages fails | 1 | 1 | warns |

The second shows why `ferry check` protects pages and reads them back. A move's `dirty_tracking` says
only that the tracker started. It is false for a rank too small for a pre-copy: to try the tracker there
would stop the rank once more, for nothing but the report.

Other skips had the same flaw in a milder form. The tests of `PAGEMAP_SCAN` and of NUMA policies asked
ferry's own functions. The tests of guards and seals probed inside a process that ferry had started, so
a launch that broke the feature would have skipped them. A state program that skips is now run again
without ferry, and must skip there too.

## The release check

The long checks were repeated by hand after each fix, so most figures were of older commits. Run side by
side to save time, they filled the disk and failed each other: 78 of 1,073 cases of the matrix, and the
whole soak. So the steps run one at a time.

Stamp files in the Makefile would have resumed too. But make cannot record a failure and go on, and would
repeat a failed step at each start until it passed by luck. The driver records every outcome under the
commit, repeats a step only when asked, and keeps the earlier failure in the table.

A step is the unit of resumption: an interrupted benchmark starts again, as its rows would otherwise
come from different states of the machine. The tables replace `docs/results` only when every step has a
result, so that a partial run cannot overwrite a whole one.

## Tables in the documents

At first the documents only linked to the generated page. Their own tables were copied by hand, and so
stayed at an old commit. Markdown has no include.

| Option | Verdict |
|---|---|
| Templates from which the documents are made | No: two files for each page, and people edit the wrong one |
| A site generator with includes | No: the documents are read in the repository, and installed as they are |
| Blocks between two comments, rewritten in place | Chosen |

The generated tables had no verdicts, so they would have hidden the misses that the old ones showed in bold.
They now have a column Met, which agrees with the old verdicts on the old samples, but for one row: it also holds
the rate of messages within a node to its target, which the old table did not. Each block names its commit,
as the text around it is still written by hand. A block whose step failed says so, and loses its old table.
A rewritten block does not count as a change to the commit, or `--again` would be refused after a whole run.

The README's figures and the tables of runs on clusters are still written by hand.
