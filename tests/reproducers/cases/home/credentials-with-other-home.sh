# MUST MOVE: the user's home directory is on the node's own disk, and the job sets HOME to a scratch directory.
# Rule: the drain succeeds, and ~/.ssh and ~/.aws of the user's true home directory are not copied to the spare.
AS_USER=1
. "$CASES/steps.bash"
script 'mkdir -m 700 ~/.ssh ~/.aws; echo made-up secret | tee ~/.ssh/id_ed25519 >~/.aws/credentials; mkdir job-home'
control || RUN_OPTIONS+=(-x "HOME=$PWD/disk/job-home")
rank true
CONTROL=0 move_on
copies=$(on_node 2 grep -rl 'made-up secret' . | sed 's|.*/tree/||')
[[ -z $copies ]] || fail "the spare has a copy of $copies"
must_come_home
