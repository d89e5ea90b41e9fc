# MUST MOVE: while the job runs, its script packs, edits, and joins and removes the output that a moved rank has finished. It joins the rest afterwards.
# Rule (early-copies.md): none of that output gets its name back or is a conflict. The rank's versions are saved apart, and a later version comes home.
AS_USER=1
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo 0 >first'
move_on
rank 'mkdir step; for name in first packed edited part.1 again step/field; do echo 1 >$name; done'
for name in first packed edited part.1 again step/field; do script_sees $name 1; done
script 'gzip -n first packed; sed -i s/1/one/ edited; cat part.* >>all; rm -r part.1 again step'
rank 'echo 2 >part.2; echo 2 >again'
job_ends
control || [[ $(on_node 1 sh -c 'cat removed.ferry-*/part.1 removed.ferry-*/edited') == $'1\n1' ]] || fail "the rank's versions are not saved"
script 'cat part.* >>all; rm -rf removed.ferry-*'
must_come_home
