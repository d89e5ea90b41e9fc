# New links did not take a network that had come back

**Symptom.** 35 s after the network of `--interface` was mended, a moved rank's links still took the slow one, and stayed there.

**Cause.** A survey runs only on demand. A new link started the one that was due, but took the old answer.

**Fix.** While fewer paths work than once did, or none of `--interface`, a link waits for a survey that is due.

**Cost.** While a network is down, the links to a node can wait for a survey once in 30 s. A connect on the dead network takes 1.5 s of it.

**Test.** `network/new-link-after-mending`.

**Found by.** The audit.
