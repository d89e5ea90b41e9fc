# As steps.bash, with `--same-everywhere` input that is a mount of 8 MiB on each node, and holds 6.
. "$CASES/steps.bash"
staging="mkdir input; mount -t tmpfs -o mode=755,size=8M input input; head -c 6M /dev/zero >input/forcing.nc; chown -R $OWNER input"
for node in 0 1 2; do on_node $node bash -ec "$staging"; done
env -C disk bash -ec "$staging"
RUN_OPTIONS+=(--same-everywhere "$PWD/disk/input")
