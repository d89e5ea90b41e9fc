# After a loss of power, the spare with the group's copy is up before its disk is mounted.
# `ferry recover` must not exit 0 then, and must bring the file home once the disk is there.
. "$CASES/store.bash"
make_site 2
leave_store
kill_job
if ! control; then
  unmount_disk $N1
  must_not_recover
  mount_disk $N1
fi
must_recover
must_have_no_record
ok
