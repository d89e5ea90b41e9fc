# A job keeps its own release of ferry

## The problem

After an upgrade in place no rank moved, since the old agent started the new keeper, and `ferry stop` failed in the handshake. A node that returned
with a newer package stayed out. Both builds called themselves 0.1.0.

## Options

| Option | Verdict |
|---|---|
| Let releases talk to each other | The codec cannot evolve, and the wire version rose seven times in one round of fixes. Every pair of releases would need the fault tests |
| Hold the old files open, and run them through `/proc` | Needs no disk, but a reboot loses them, and a rolling upgrade reboots every node |
| Have the package leave each release in a directory of its own | Free at run time, and root could use it. But it fails when the files are replaced in another way, or the node is imaged anew |
| Fetch the release from one of the job's agents | Covers an empty disk. It needs a protocol that no release may ever change, and would run code from the network. Not built |
| Always run from a copy in `$FERRY_HOME` | The simplest, but every rank would page its library from a home directory, which the job must be able to lose |
| **Copy to `$FERRY_HOME`, and use the copy only after an upgrade** | Chosen |

## How it works

The command has 92 MB with its debugging information. The copy ends with the last loaded segment of each binary, so it needs no `strip`.
A release's name has the version and the wire version. Three things are promised to all later releases: the field `release` of a contact file,
`ferry agent --release`, and `FERRY_KEPT_RELEASE` in a rank.

The first plan for a rank's later programs was to have the old library's `exec` wrappers rewrite `LD_PRELOAD`. That misses `system` and raw calls, and reads a file at each `exec`.
Instead the new library sees that it is in an older job, before any constructor has run, and starts the program again with the copy's paths.

Nobody gains a right by this. The name comes from the user's own contact file or command line and cannot hold a slash, the copy must be the user's alone,
and nothing crosses the network. For the same reason root's `drain --here` does not run a user's copy.

The tests make the later release by changing the name in a copy of the binaries. Two releases that really differ do not exist yet.
