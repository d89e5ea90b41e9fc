# A removed directory stayed at home if a socket was left in it

**Symptom.** The script's next `mkdir` failed.

**Cause.** Sockets do not travel, so the group never removed that one, and the directory was not empty.

**Fix.** A socket that was there before the departure goes with a directory that has nothing else left.

**Cost.** None.

**Test.** `home/directory-with-socket`.

**Found by.** An independent tester (a model).
