# On Omni-Path, signal handlers would have pointed into an unloaded library

**Symptom.** None was seen, since no such card has run. By the source of `opx`, a `SIGTERM` after a move would crash the rank.

**Cause.** The provider takes six signals when it is opened, and ferry undid only what a library takes while it is loaded. It also maps a file of `/dev/shm` unless told that all peers are remote.

**Fix.** The link's libfabric can read a signal's action but not set it, and ferry asks for remote peers only.

**Cost.** None.

**Test.** `test_the_library_leaves_no_file_mapped_and_takes_no_signal`, whose provider `strict` now takes signals.

**Found by.** A reviewer (a model), who read libfabric's source.
