# Another user has files with the very names of the note that `ferry drain --here` leaves for jobs that could return.
# Rule (security.md): other users can at most make that command slow or make it fail. A control run has no such files.
. "$CASES/operator.bash"
as_ordinary_user
mount -t tmpfs run /run; mkdir -m 1777 /run/lock
order drain --here || fail "set-up: $(last_words)"
note=$(ls /run/lock | tail -1) # the other name is for older releases
order undrain --here
control || touch {/run/lock,/tmp}/"$note"
order drain --here
code=$?
rm -f "/tmp/$note"
((code != 0)) || [[ $(stat -c %u "/run/lock/$note") == 65534 ]] || fail "exit 0, but there is no note that an agent would heed"
ok
