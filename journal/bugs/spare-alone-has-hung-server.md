# Each hung mount that only the spare had cost a drain 5 s

**Symptom.** The job used none of three such mounts, and `ferry drain --deadline 10` took 15 s.

**Cause.** Since 66f1967f the destination makes a trial store in each server's mount over a plain directory of the source.

**Fix.** A directory that is empty at the source gets no trial.

**Cost.** One that is not empty there still costs 5 s.

**Test.** `returns/spare-alone-has-hung-server`.

**Found by.** An independent tester (a model).
