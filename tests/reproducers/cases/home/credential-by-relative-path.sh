# MUST MOVE: the job's variables name a proxy and a file of keys by relative paths, as in X509_USER_PROXY=./proxy.
# Rule (security.md): what these variables name at the launch stays behind, so the spare gets neither secret.
. "$CASES/steps.bash"
RUN_OPTIONS+=(-x X509_USER_PROXY=./disk/proxy -x AWS_SHARED_CREDENTIALS_FILE=disk/keys)
script "echo secret | tee proxy keys"
rank 'echo result >out'
move_on
found=$(on_node 2 grep -rlx secret . | xargs -r basename -a)
[[ -z $found ]] || fail "the spare has got these secrets: $found"
must_come_home
