# A static wrapper barred a drain in which only an empty directory travelled

**Symptom.** The drain needed `--accept file-attributes`. Release 0.3.0 needed no option.

**Cause.** The refusal for [other inode numbers](../call-filter.md) counted a root's own directory among the files that travel.

**Fix.** It now needs at least one name within a root, or a single file.

**Cost.** A running static program that compares the empty directory's own numbers before and after the move sees others, as in 0.3.0. `ferry status` lists no directory, and so still names the obstacle.

**Test.** `limits/static-wrapper-beside-empty-directory`.

**Found by.** A second reader (a model).
