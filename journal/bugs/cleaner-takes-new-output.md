# A cleaner that took only new output was not noticed

**Symptom.** Root's cleaner removed large files from a store. Output that the rank had made since its move was lost, its early copy was withdrawn, and the status was 0.

**Cause.** [Decoys](cleaner-by-size-or-name.md) were made only for the files that arrived, so the loss passed for the rank's own removal.

**Fix.** Each look for early copies gives the largest changed file of each ending a decoy, before any copy goes out. A round also checks the store before it reports a name as gone.
Such decoys had been rejected because a model that rotates its output would leave one for each file, and because their list had no lock. Now a larger file's decoy replaces the last one of its ending, the list is replaced whole under the ledger's lock, and a decoy leaves the disk after it has left the list.

**Cost.** Up to 16 more inodes in each root. [The tie](decoy-outlives-its-file.md) of a decoy that outlives its file now holds for new files too, until the next look after a rename and for ten seconds after a removal. A cleaner that needs longer from a new file to its decoy is not noticed. A file is unguarded until the first look after its write. A parted group, and one whose first node was replaced, have no looks, so their new files stay unguarded.

**Test.** `core/cleaner-takes-new-output`. `files/cleaner-passes-numbered-output` shows that the largest file gets a decoy even if numbered files have filled the list.

**Found by.** An independent tester (a model).

## A regression of the first form

At first such a decoy stayed for up to an hour, like those of the files that arrive. But a model that writes `restart.tmp` and renames it then nearly always has an outlived decoy, and a cleaner of `*.tmp` ended the healthy job. A second tester (a model) showed that (`files/cleaner-takes-decoy-of-renamed-draft`, `files/decoy-outlives-removed-output`).
