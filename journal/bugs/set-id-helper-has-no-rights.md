# A set-ID program gains no rights in an ordinary user's rank

**Symptom.** With no move, a set-group-ID helper could not write to its spool. `sudo`, `postdrop` and `ssh-keysign` are such programs.

**Cause.** The kernel ignores the set-ID bits of a file whose owner or group the user namespace does not map.

**Attempts.** Each was made as user 1, without ferry, with a copy of `id` that has the set-group-ID bit and group 8.

| Attempt | Result |
|---|---|
| `./id -g` | 8 |
| `unshare -Uc ./id -g` | 1 |
| Map group 8 in `gid_map` | `EPERM` |
| A pid namespace without a user namespace, `unshare -pf true` | `EPERM` |

A rank needs the pid namespace to keep its pids in a move. So without privileges no process of a rank can gain such rights. The owner service could start the helper outside the rank, but it would then be no child of its caller, and could not move. That was not built.

On a node without user namespaces, [the privileged keeper](../privileged-keeper.md) lets such programs work until the rank's first move.

**Test.** `apps/set-id-helper-has-no-rights`, which is expected to fail, and `privileged/set-id-and-groups`.

**Found by.** An independent tester (a model).
