# NO DRAIN: an ordinary user's rank asks for the owners of other users' files, by many kinds of name.
# Rule: they are those that mpirun shows.
mkdir below
install -o 2 -g 3 /dev/null below/theirs
ln -s "$PWD/below/theirs" below/link
chown -h 4:5 below/link
. "$CASES/other-user.bash"
launcher=("$FERRY" run --local 1)
! control || launcher=(setpriv --reuid 1 --regid 1 --clear-groups env "HOME=$PWD" mpirun.openmpi)
"${launcher[@]}" --bind-to none -n 1 sh -c 'exec <below/theirs
  echo $(stat -c %u:%g /etc/passwd below/theirs below/link) $(stat -Lc %u:%g below/link ../case/below/theirs /dev/stdin -) \
    $(find below -name theirs -printf %U:%G)' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "0:0 2:3 4:5 2:3 2:3 2:3 2:3 2:3"
