# Names

## The problem

Each part of ferry was named as it was written, mostly by a metaphor: a rank had a berth and luggage,
and a watchman read a node's vitals. A review counted over 80 such terms. A newcomer who searched for
"dirty", "checkpoint", "heartbeat" or "straggler" found nothing. Five words (verdict, ledger, landing,
survey and sighting) each named several things. The comments had the same fault in another form: they
were short because they left out their subject.

## The choice

| Option | Why not, or why |
|---|---|
| Keep the names, and add a glossary | Every reader would need it at every line, and searching would still fail |
| Rename a part at a time, by hand | For days there would be two words for each thing, and every open change would conflict again and again |
| One scripted commit for identifiers and files, and then the prose by hand | Chosen. One commit of 609 files, and the same script could rewrite unfinished changes |

Words that the field already uses stayed, and are in the [glossary](../docs/internals/glossary.md). JSON keys,
options and event names did not change, because scripts depend on them.

## How it was done

The script split each C++ file into tokens, and replaced whole identifiers or words within them. Each
rule had a scope of directories, because one old word could need several new ones. It left strings
alone. In comments it changed only what was clearly a name of code.

Then all comments in `src` were read, and those that were unclear were rewritten by meaning. So were
messages, test names, the Python and C test code, the Promela model and the manual.

## What went wrong

- **One silent collision.** Two functions in one file both became `bind_mount`. They had different
  parameters, so the compiler took them for overloads, and a call reached the wrong one. A unit test
  caught it. Comparing the tokens of each file before and after the rename then ruled out other collisions.
- **A rule cannot tell a noun from a verb.** `survey()` became `cluster_view()` where it asks for one, and
  two functions called `judge()` became `job_monitor()`. A `remedy` that was a sysctl's value became
  `retry_policy`, and a `blank` that was an empty table became `restore_target`. All of these compiled
  and passed the tests. Only reading found them.
- **Source text in scripts.** The planted bugs replace exact fragments of the sources, and eight
  no longer matched. Only `make plant-bugs` notices that.

## Old and new

The other files of this journal keep the old words in their prose. This table translates them.

| Old | New |
|---|---|
| ailment, ailing | `Slowdown`, slow |
| annals; acquaintance | `EventHistory`; `PeerVersions` |
| arrival (the class); departure | `Restorer`; `Checkpointer` |
| audition | `SpareBenchmark` |
| belongings; landmarks | `Resources`; `MmFields` |
| bell | `Wakeup` |
| bequest, inheritance, heir, remains | `ExitedRankSender`, `ExitedRankReceiver`, receiver, `ExitedRank` |
| berth, tether, mooring | `HostResources`, `ExternalFd`, `HostEnds` |
| blank process, newcomer | `RestoreTarget` |
| bookmarks | `SmapsCursors` |
| bulletin | `RootBroadcast` |
| bystanders | `UncarriedFiles` |
| care | `AutoDrainConfig` |
| chart, vitals | `MetricsWindow`, `NodeMetrics` |
| concede, concession | abort; `DestinationAborted`, `AbortDestination` |
| courtesy; headway | `PrecopyPacer`; `PrecopyProgress` |
| cut watch, stall watch, narrow | `PartitionDetector`, `MtuBlackholeDetector`, `mss_clamped` |
| detour | `Trampoline` |
| diarist, diary, letters, postcards, books | the audit's workload, rank log, messages, floods, closed files |
| doorbell; farewell; lookout | `LocalDrainSocket`; `DrainOnSigterm`; `PreloadCheck` |
| errand, terms, remedy, shunned | `DrainTask`, `MoveOptions`, `RetryPolicy`, excluded |
| exchange, reception, pursuit | `LinkRouter`, `CallAcceptor`, `PendingDial` |
| folder | directory |
| guess, glimpse | `DirtyPageSampler`, sample hash |
| judge | `JobMonitor` |
| knock | `ConnectProbe` in a move, `Ping` in a launch |
| landing | `ReceiveTarget` in a channel, `FileRestorer` for files |
| ledger | `PageDigests` for pages, `RankTable` in the tree |
| lender; litter | `FdPasser`; `RemoveAtExit` |
| luggage, cargo, parcel | `AgentRankState`, `WorkerState`, `write_encoded()` |
| mischief | `RandomFaults` |
| packing | compression |
| parley | `StreamTask` |
| patience, impatience | timeout, `ProbeCooldown`; `PollBackoff` in a rank |
| portrait | `status_format` |
| pulse | `MoveHeartbeat`; heartbeat in the audit |
| reinstate, relinquish | `ResumeAtSource`, `KillSourceCopy` |
| seat, standing, testimony | `VoterId`, `VoteState`, `OutcomeReport` |
| sighting | `RankLocation` in the directory, `ProbeResult` in a rank, `FdInfo` for descriptors |
| site | `MoveContext` |
| steady, restless | clean, dirty |
| survey | `ClusterView` of nodes, `Inspection` of a process |
| switchboard | `LinkBroker` |
| traveller | `RankToPlace`; `MovedProgram` in the tests |
| verdict | `JobExit` for a job, `FileDecision` for a file |
| watchman | `StragglerDetector` |
| write tracker | `DirtyTracker` |
