# A notice inherited the limits of another order

**Symptom.** The node lost power with its ranks, although a copy took a second. The drain had ended with another's timeout or with `ferry cancel`, had kept a dead `--to`, or had waited behind a slow `ferry move`.

**Cause.** Orders were merged for good, and only drains heard of a deadline.

**Fix.** The deadline [belongs to the node](../holds.md#deadlines). It drops those limits and calls off other moves, and `ferry cancel` leaves a notice alone.

**Cost.** A `ferry move` fails if its node gets a deadline. A drain with `--timeout` may go on after its command has given up.

**Test.** `operator/notice-is-dropped-with-another-order`, `operator/notice-keeps-dead-destination`, `operator/notice-waits-behind-slow-move`, `control/deadline-behind-move`.

**Found by.** An independent tester (a model).
