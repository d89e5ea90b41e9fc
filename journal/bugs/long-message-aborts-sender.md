# A message over its limit aborted its sender

**Symptom.** None was seen. By arithmetic, the status of about 130,000 ranks with obstacles would have ended the root.

**Cause.** The limits of a control message and of a packet were checks for bugs, but the sizes depend on the job.

**Fix.** A control message may have 1 GiB. A longer one breaks its connection, and a packet that is too long is an error.

**Cost.** A holder of the job's key can make an agent buffer more.

**Test.** `MeshTest.CarriesAMessageThatIsLongerThanItsQueueAndThoseBehindIt`, `MeshTest.AMessageOverTheLimitBreaksItsConnectionAndNothingElse`.

**Found by.** A review of the design.
