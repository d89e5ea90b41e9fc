# State parts

## The problem

A new kind of state needed edits in about ten hand-written sequences, and sender and receiver agreed only by the order of their statements. RDMA was a special case in three places.
The status had an inspection of its own, which knew no files and read no `smaps`. So it called a rank movable that had a lease, a lock through a mapping, or sssd's cache mapped.
Errors carried their meaning in invented error numbers.

## The interface

| Option | Verdict |
|---|---|
| Hooks for new kinds only, beside the old sequences | Not built. The sequences would stay, and no real state would exercise the hooks |
| Each part restores and verifies before the next begins | Not built. NUMA policies need threads and change mappings, so memory can be compared only later |
| One list, with each step taken by all parts before the next step | Chosen |

The order in which a rank is built, reversed, is nearly the order in which it was already inspected. So one list serves both ends. The tree needed two parts:
the keeper must exist before files are checked, and listening sockets can be bound only after the scratch directory has come.

The built-in parts still share one `TreeImage`, since mappings refer to files and descriptors. Each sends its own fields as its section. A part for a device needs none of it.
`verify` has no default, but that of seven parts is empty, and says where their state is compared or why none is built.
A claimed mapping is an entry in the list of files, so the code that maps, joins and compares mappings needed no change.
The mock device found one bug: such an entry was missing from a parallel list, which crashed the source.

## The status

A move's inspection reads `smaps`, takes digests, and makes an NFS client flush. It cannot run every second. The parts therefore get a purpose.
A glance does about what the old check did, and takes a digest of what it sees. A thorough look follows a change of the digest, at growing distances, and every 64 rounds at rest.

A drain refuses sssd's cache at the destination, which has another file there, and a user cannot see the daemon's descriptors. The status goes by what the kernel does tell:
the file cannot travel, and is locked for writing, unreadable, or has changed since the rank began.

## Descriptors at the destination

Each arriving rank held 72, and 45 of 128 ranks moved under a limit of 4,096.

| Option | Verdict |
|---|---|
| Give all ranks the first rank's descriptor | Not built. Each rank has its own mounts, and a file from another's loses its path when that rank ends |
| Hold nothing, and open by name | Not built. A replacement could get the checked file's inode number |
| Hold each file once; later ranks open it by name and compare the inode | Chosen. A file that is renamed in that moment costs them another attempt |

| Measured, with 2 neighbours a rank | Most descriptors sampled | Result |
|---|---|---|
| Files held once, 48 ranks, limit 1,024 | 864 | Some ranks stayed |
| Directories too, and a transfer's pool of streams | 781 | All moved at the first attempt |
| The same, 192 ranks, limit 4,096 | 2,667 | All moved at the first attempt |

Of the second row's gain, the working directory was 44. Descriptors in flight count against an ordinary user's limit too, so each rank now has about 16 at most. That follows from the kernel's rule, and was not seen to fail.
Digests were cached, but ranks that missed the cache together all read the file. They now wait for the first. A file younger than 2 s is still read by each.
