# An archived directory lost its files if an idle shell sat in it

**Symptom.** A moved rank ran `mv inbox archive; mkdir inbox`, and the script then emptied or overwrote `inbox/*`. The archive came home without those files, with status 0.

**Cause.** Any process whose working directory was the old one made ferry rename it, whatever had been done there by name.

**Fix.** Such a process counts only if no file that left has been removed or overwritten there.

**Cost.** A script that does work in that directory, and removes or overwrites such a file, stays under the old name with its changes. The new name gets the group's versions.

**Test.** `late/archived-directory-emptied-beside-shell`, `late/archived-directory-overwritten-beside-shell`.

**Found by.** An independent tester (a model).
