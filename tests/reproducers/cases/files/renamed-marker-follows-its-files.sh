# The model writes its marker first under another name, then 300 files, and publishes the marker by a rename. It does the same with a directory that has a symbolic link and an empty directory.
# Rule (MUST MOVE): when the script finds the marker, it finds all the files, and the whole directory.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
(at_home 'until [ -e done ]; do :; done; ls out.* | wc -l; find step | sort | xargs' >"$SHARED/seen") &
rank 0 'echo 1 >next; mkdir -p draft/empty; echo 1 >draft/field; ln -s field draft/link; mv draft step
  for i in $(seq 300); do echo $i >out.$i; done; sleep 0.1; mv next done'
await 60 grep -qs step "$SHARED/seen"
end_job
[[ "$JOB_STATUS $(xargs <"$SHARED/seen")" == "0 300 step step/empty step/field step/link" ]] ||
  fail "status $JOB_STATUS, and behind the marker the script has found: $(xargs <"$SHARED/seen")"
ok
