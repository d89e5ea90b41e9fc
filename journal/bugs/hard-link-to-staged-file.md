# A hard link to a staged file became a separate file

**Symptom.** The moved rank read the old contents under the first name.

**Cause.** A link was seen only if the rank had made both names.

**Fix.** A written file with several links must be in a directory that both nodes see.

**Cost.** Other such moves are refused.

**Test.** `process/hard-link-to-staged-file`.

**Found by.** The reviews of 0432b01.
