# MUST MOVE: a moved rank renews the proxy certificate that its X509_USER_PROXY names.
# Rule: the drain succeeds, and the job ends with 0.
export X509_USER_PROXY=$PWD/disk/proxy
. "$CASES/steps.bash"
script 'echo one >proxy'
rank 'echo r >out'
move_on
rank 'echo two >proxy'
job_ends
must_move
