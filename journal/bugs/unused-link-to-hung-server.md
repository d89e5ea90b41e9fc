# A chain of links to a hung file server refused the drain

**Symptom.** A link in `/usr/local` reached a hung server through a second link. The job did not use it, and its drain was refused after 20 s.

**Cause.** Since 6ce5ea26 such links are compared, and only the first target was checked for being local.

**Fix.** The links are followed step by step, and not into a server.

**Cost.** None.

**Test.** `returns/unused-link-to-hung-server`.

**Found by.** An independent tester (a model).
