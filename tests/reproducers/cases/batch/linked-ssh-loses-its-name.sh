# NO DRAIN: ssh is a link to a program that acts by the name under which it is started, as Teleport's tsh does.
# Rule: the job completes with the same output as under sbatch, which is the control run.
# Cause: become_ferry() passes on /proc/self/exe, and the program gets that as argv[0].
. "$CASES/site.inc"
