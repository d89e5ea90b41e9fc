# The key exchange

## The problem

When 100 nodes of a job got a notice at once, none was empty within 60 s. We blamed the joins, whose work was quadratic. But `perf` showed 68% of all CPU time in libcrypto.
`src/net/tls.cpp` named no group, and this build of OpenSSL 3.0.19 offers P-384 first: its `ClientHello` has that share alone.

| Group | Exchanges a second, by `openssl speed` on one core |
|---|---|
| P-384 | 1,293 |
| P-256 | 24,986 |
| X25519 | 35,408 |

## The options

| Option | Verdict |
|---|---|
| X25519, and P-256 for a peer without it | Chosen. It is OpenSSL's usual default, and as strong as the cipher, AES-128 |
| The job's key alone, with no exchange | Not tried. A key that leaks later would open all recorded traffic |
| Resumed sessions | Not tried. Most calls in a storm go to a node that the caller has never met |

## What it gained by itself

`scale/hundred-notices-borrow-too-late` ran once each way, with 200 agents on seven cores of a busy machine. The times are only leads.

| | Before | After |
|---|---|---|
| libcrypto's share of the samples | 68% | 3% |
| Nodes that were empty within 30 s | 0 | 87 |
| Sound machines that were released again | 15 | 0 |

The same build had the new order of calls and the new rule for spreading out, neither of which acts before the deadline in that case.
