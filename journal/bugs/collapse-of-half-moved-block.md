# Pages could arrive as zeros where huge pages were scarce

**Symptom.** No job has shown it. With `MADV_COLLAPSE` in khugepaged's place, about one block in 16 arrived with other contents, and no call failed.

**Cause.** The destination fills dense blocks in an area that has `MADV_HUGEPAGE`, moves the pages into place, and copies whatever is left there.
Without a free huge page a block has small pages, and takes several moves if some are missing. khugepaged could collapse it between two of them.
The pages that had moved were then there again as zeros, and were copied over the true ones.

**Fix.** The area gets `MADV_NOHUGEPAGE` before the first move.

**Test.** `DenseBlocks.KeepTheirContentsIfTheKernelCollapsesTheAreaMeanwhile`. It is a race: without the fix, four runs of five failed.

**Found by.** A reading of the code by somebody who had not written it.
