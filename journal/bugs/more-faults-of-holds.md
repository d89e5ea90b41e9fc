# A review found eleven more faults in holds and deadlines

**Symptom, cause and fix.** Eight were made by [the change](../holds.md). The second, third and ninth are older.

| Case in `holds/` | Cause | Fix |
|---|---|---|
| `deadline-discards-nearly-finished-move` | A deadline called off every move, and the job died with the node | A move that has sent an eighth of its memory loses its cap and freezes at once. That share was not measured |
| `drain-of-two-outlasts-reboot-of-one` | A node that missed the verdict was judged by its last report | It gets a hold for its next boot |
| `notice-waits-after-failed-drain` | A new deadline was compared with one that had passed | It starts a drain at once |
| `failed-roll-takes-drain-of-later-node` | A roll took all drains over at its start | It does so in each node's turn |
| `roll-stops-after-brief-sickness` | A node that its health command held counted as back | The roll waits for it |
| `drain-after-sigterm-outlasts-reboot` | The hold was first read after the reboot | It gets the old boot if the login shows that |
| `passed-deadline-calls-off-moves` | Each retry counted as a new deadline | Only the first calls moves off |
| `drain-here-does-not-bind-older-job` | The note had a new name | It has the old one too. The case needs `OLD_FERRY` |
| `drain-beside-job-of-other-group` | The descriptors of a process with another group cannot be read | Open; not attempted |
| `undrain-here-without-agent-lifts-nothing` | That command does not reach the ledger | [Fixed later](undrain-misses-drain-here.md) |
| `drain-here-outlasts-its-undrain` | The note outlasts `ferry undrain NODE` | Likewise |

**Cost.** A roll stops at its timeout if a node stays sick after its turn.

**Test.** Those cases.

**Found by.** An independent tester (a model), who was given the change.
