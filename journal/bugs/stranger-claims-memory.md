# Another user refused every drain by claiming memory

**Symptom.** A user with a limit of 100 MiB bound a socket with the name of a claim for a terabyte. Every move to that host was refused: "0 MiB are free".

**Cause.** A claim is a name in `/proc/net/unix`, and all its numbers were believed.

**Failed attempt.** In cd8ade1b another user's claim had to name a process of that user, and counted only up to that process's limits. But `hidepid` and pid namespaces hide the processes of true jobs too, and [two of those then booked the same memory](peaks-of-two-users.md). To believe just the claims that cannot be checked would stop nobody, since any claim can name another pid namespace. So the check is gone.

**Still open.** A fix needs a witness that sees all users' limits, such as a service of root's.

**Test.** `security/stranger-claims-memory`, which is expected to fail.

**Found by.** Not recorded. The manual stated it as a limit.
