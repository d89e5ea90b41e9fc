# A short send waited for ever behind long ones that stayed with their sender

**Symptom.** A rank began more `MPI_Isend` of 32 KiB than an eighth of the node's memory, and then made short blocking sends before a barrier. The job hung, though `mpirun` and the last release end it. No release had this bug.

**Cause.** The short sends became offers too. A sender's offers were fetched oldest first, and the oldest was of a size that got no more room.

**Fix.** Offers wait in two classes, by whether the MPI library would surely buffer them. Each class has its own lead and its own reliefs. To fetch short offers first within one class would have let their reliefs bring in the long ones.

**Cost.** A sender may have 1 MiB fetched in each class.

**Test.** `messages/short-sends-behind-isends-hang`, and `BacklogTest.ShortOffersAreFetchedBehindThoseThatHaveHadTheirShare`.

**Found by.** An independent tester (a model).
