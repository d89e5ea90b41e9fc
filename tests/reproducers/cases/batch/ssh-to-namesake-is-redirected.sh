# MUST NOT HARM: after its node n1 was preempted, a script uses ssh to n1.archive.invalid, a host of another domain.
# Rule: ssh goes to that host, as under sbatch, which is the control run.
# Cause: direct_login() compares only the first label, and replaces it whatever the domain is.
. "$CASES/site.inc"
