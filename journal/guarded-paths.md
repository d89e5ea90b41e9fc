# Paths that another user can change

## The problem

[The return followed another user's link](bugs/return-follows-others-link.md). The code for local files names roots and stores by strings, in about 60 calls that open or change something, and in 40 more that only look or report.
Whoever may rename a directory on such a path can redirect any of them, at any moment. A check before each call would leave a race.

## Options

None but the last was built, so the others have counts from reading and no timings.

| Option | Verdict |
|---|---|
| `openat2` with `RESOLVE_NO_SYMLINKS` for the whole path | A spare may have root's link `/scratch -> /ssd` where the first node has a directory, and that must keep working. It also accepts a stranger's real directory |
| Follow the links of root and of the user | The other user can rename such a link into place, if one lies in any directory that she may write |
| Keep stores only where nobody else can rename | It needs no change to any call. But a project directory of mode 2775 on a scratch disk has no such place, so an ordinary drain would be refused or would fill `/var/tmp` |
| Keep a descriptor of each store, and use `/proc/self/fd/N` as its path | The same strings go into messages, records and mounts in other namespaces, so each of the 100 uses needs a decision. A store that was renamed or covered by a mount would count as intact, although no later `ferry recover` could find it |
| **Walk the path at each use, and make the call on the last descriptor** | Chosen. It keeps no state, and the messages keep the real names. Each use costs an `openat` and a `statx` for each name |

A store's descriptor [has since been added](bugs/colleague-renames-directory-on-spare.md) as the start of that walk, since a rename above a store ended its job.

## The rule

A name is exposed if another user owns its directory, or may write there and no sticky bit protects the name. All that lies below an exposed name is exposed too, since a whole directory can be renamed into place with its links.
Root counts as trusted, and so does its group if the directory has no ACL. In a user namespace root's files show as `nobody`'s, like every other user's, so there only `/` itself is trusted.

An exposed link is never followed. An exposed store must be the user's, and closed to writes by others. An exposed root with a new identity must have the old owner and no wider mode. If it is new, or another node's, ferry narrows its mode.
On a path that is not exposed nothing has changed, so a prolog may still make `/scratch/USER` anew with any mode.

## Wrong guesses

- The first test of a swapped store put a link in its place, and passed on the released code too. The check for damage had stopped the return, by luck. Seven empty files in a real directory get past that check.
- A directory of the user's own seemed a safe stand-in for the root. But root may have an older private directory in her home, which she can rename into place. So a directory with another owner than the old one must be younger than the job.
- An independent tester (a model) then [broke the first form in five ways](bugs/guard-refuses-plain-use.md). Three were plain use that it refused.
