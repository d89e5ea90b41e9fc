# One drain ended a healthy job with 125 if it linked its checkpoint

**Symptom.** A job kept `latest` as a hard link to its newest checkpoint. An old checkpoint stayed at home, and the status was 125.

**Cause.** The copy's rename over `latest` set the time of change of the other name. The return no longer saw the two as links, and so blamed a writer.

**Fix.** The return takes the links from the files as they left.

**Cost.** None.

**Tests.** `audit/early-copy-keeps-removed-checkpoint`.

**Found by.** An independent tester (a model).
