# On the first node /var/tmp/project is a colleague's symbolic link to the scratch directory. The spare has a plain directory there. The rank reads its input under that name.
# Rule (local-files.md): it still reads its input, or the drain is refused because the nodes differ in a link. In a control run both nodes have the link.
AS_USER=${AS_USER:-1} link=${link:-/var/tmp/project}
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec "mkdir -p ${link%/*}; chmod 755 /var/tmp"; done
for node in $N0 $(control && echo $N1); do inside $node sh -ec "ln -s /scratch $link; chown -h 1234 $link"; done
control || inside $N1 sh -ec "mkdir $link; echo other >$link/mesh"
on $N0 'echo mine >/scratch/mesh'
WORK=/scratch start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 "${READ:=cat $link/mesh}"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
((DRAIN_STATUS == 0)) || { ! control && grep -q "$link leads to" "$DRAINS"; } || fail "the drain was $(drain_complaint)"
rank 0 "$READ"
end_job
must_not_harm mine mine
