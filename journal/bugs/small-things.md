# Five things that the audit saw once or twice

| Seen | State |
|---|---|
| A rank that replaced a file by `rename` was refused on FUSE | [Fixed](replaced-file-taken-for-another.md) |
| A warning named ferry's own `.ferry-arriving-` files | The comparison of directories has replaced that warning, and leaves those names out |
| A stuck twin kept its rank frozen for 60 s | A twin that is blocked is [given up after 2 s](twin-on-hung-file-system.md). One that runs has 60 s under `--method replay`, as the manual says |
| Ranks with windows got twins under `--method replay` | No bug: only the planner withholds them, and the results were right. The manual now says so |
| A node that rejoins just as the job ends declines the next job for three node timeouts | [Fixed](rejoin-at-the-end.md) |

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
