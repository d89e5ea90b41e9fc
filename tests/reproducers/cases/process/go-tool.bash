# Builds tool.go, for user 1 with the other group 100.
GOCACHE=$SCRATCH/go CGO_ENABLED=0 go build -o tool "$CASES/tool.go" || fail "set-up: the case's program does not build"
: >record
ln -s /etc/passwd link
chmod 755 "$SCRATCH"
chown 1:1 "$SCRATCH" "$TMPDIR" . record
as_user=(setpriv --reuid 1 --regid 1 --groups 100 env "HOME=$PWD")
printf '#!/bin/sh\nexec %s %s "$@"\n' "${as_user[*]}" "$FERRY" >"$SCRATCH/ferry"
chmod 755 "$SCRATCH/ferry"
FERRY=$SCRATCH/ferry
"${as_user[@]}" sh -c 'echo $$ >lock; exec sleep 200' &
await 30 test -s lock
answer="given: <nil>, record: 1:100, link: 0:0, groups: [100]"
