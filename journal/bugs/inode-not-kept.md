# Hard links, readers and locks on the first node got the wrong file

**Symptom.** A file that a rank had rewritten in place was replaced, so a link, reader or lock at home kept the old one. One that a rank had replaced was rewritten through its hard link, over the backup. A new link sent its whole file again. An append-only log gave 125.

**Cause.** Whether to replace or rewrite depended on whether a writer had the file open, and not on what the rank had done.

**Fix.** A copy that has kept its identity is linked or rewritten in the node's own inode wherever that could show. A new file is always renamed over the name.

**Cost.** More rewrites in place, each with a sync. A list of them on the disk lets the next return finish one that was cut short.

**Test.** `home/linked-restart-replaced`, `lock-of-the-script`, `link-to-large-input`, `link-made-at-home`, `reader-at-home` and `append-only-log`; `Home.ARewriteThatWasCutShortDoesNotKeepTheName`.

**Found by.** An independent tester (a model).
