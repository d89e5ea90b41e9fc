# The root key crossed the network at each start

**Symptom.** Standing agents read `~/.ferry/key`, which on plain NFS goes in the clear.

**Cause.** Only the file's owner and mode were checked. [An earlier refusal](key-on-file-server.md) was dropped, since the kind of a file system does not tell whether it encrypts.

**Fix.** The mount's options mostly do. A key on a network or FUSE mount is refused before it is read, unless its type or options show that it encrypts or stays within the machine. A pipe serves for encryption that ferry cannot see.

**Cost.** A site with the default key in a plain NFS home must make a new key on each host's disk. No refusal can call back a key that has been written.

**Test.** `security/root-key-on-file-server`, `security/root-key-through-pipe` and `RootKey.*`. Encrypted mounts are tested only as lines of the mount table.

**Found by.** Not recorded. The manual stated it as a limit.
