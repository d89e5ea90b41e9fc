# A return made a set-user-ID program that nobody had made

**Symptom.** Root's moved rank took over a user's file with `chown`, the user ran `chmod u+s` on the first node, and the file came home set-user-ID root. Or a rank set the bit, another user overwrote the file on the first node, and those bytes got it. The status was 0.

**Cause.** The owner, the contents and each bit of the mode were merged apart.

**Fix.** A set-ID bit stays only with the owner and group of a side that has it. The group's bit also needs the group's contents, and its step checks that the file has not been written since the plan.

**Cost.** The bit is dropped without a message, also if the writer on the first node was root, whose write would have kept it.

**Test.** `returns/set-user-id-after-chown`, `returns/set-user-id-on-colleagues-bytes`, `Home.BytesWrittenAfterThePlanDoNotBecomeSetUserId`.

**Found by.** An independent tester (a model).
