# `make test` failed on a minimal Debian

**Symptom.** In a new Debian root, three NFS tests of the lab failed: `rpc.nfsd` could not resolve the service `nfs`.

**Cause.** The guests use the host's `/etc/services`, which no listed package brought.

**Fix.** `netbase` is among the lab's packages.

**Cost.** None.

**Test.** `make test` in a root from `debootstrap --variant=minbase`.

**Found by.** The run in a new Debian root.
