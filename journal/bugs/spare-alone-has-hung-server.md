# Each hung mount that only the spare had cost a drain 5 s

**Symptom.** The job used none of three such mounts, and `ferry drain --deadline 10` took 15 s.

**Cause.** Since 66f1967f the destination makes a trial store in each server's mount over a plain directory of the source.

**Fix.** A directory that is empty at the source gets no trial. Nor does one that stays behind anyway, or a mount on the same kernel: a hung mount over ferry's own directory had aborted a move (`test_an_agent_serves_its_job_while_the_directory_of_contact_files_hangs`). Why that trial aborted the move, and did not only delay it, was not traced.

**Cost.** One that is not empty there still costs 5 s.

**Test.** `returns/spare-alone-has-hung-server`.

**Found by.** An independent tester (a model).
