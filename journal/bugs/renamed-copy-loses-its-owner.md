# A colleague's file became the user's own by a rename

**Symptom.** A moved rank renamed a colleague's file. If the job went on for two more seconds, the first node had the user's own file under the new name.

**Cause.** The store's copy of such a file is the user's, so it passed the check of the owner and got an early copy.

**Fix.** A renamed file gets no early copy if its original has another owner.

**Cost.** Such a file comes only at the job's end, and ferry names it.

**Test.** `files/renamed-copy-loses-its-owner`. `home/colleagues-file-overwritten` and `home/colleagues-directory-keeps-its-names` could have failed for it on a slow machine.

**Found by.** A developer (a model), who ran the cases with a pause of 4 s after each removal and rename.
