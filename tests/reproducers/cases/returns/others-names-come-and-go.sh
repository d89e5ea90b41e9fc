# After a rank has arrived, root adds a directory and a link at the top of a shared disk, replaces a new file, and removes an old one and a new one. The rank then moves on.
# Rule (local-files.md): MUST MOVE. The rank sees each change on its present node. None of those names travels or comes home, and the rank's own file does.
AS_USER=1
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod 1777 .; echo old >flag"; done
on $N0 'mkdir run'
start_job -n 1 --spares 2
rank 0 true
control || must_drain $N0 --to $N1
as_root() { inside $(control && echo $N0 || echo $N1) sh -ec "cd '$DISK'; $1"; }
rank_sees() { await 20 try_rank 0 "cd ..; $1" || fail "the rank does not see: $1"; }
as_root 'mkdir input; echo 1 >input/mesh; ln -s input latest; echo 1 >tides; echo 1 >brief; rm flag'
rank_sees 'grep -qs 1 latest/mesh && grep -qs 1 tides && test -e brief -a ! -e flag'
as_root 'echo 2 >draft; mv draft tides; rm brief'
rank_sees 'grep -qs 2 tides && test ! -e brief'
rank 0 'echo mine >../brief'
control && { end_job; must_be_right; }
must_drain $N1 --to $N2
rank 0 'ls .. | xargs'
end_job
found=$(on $N0 'ls -A; cat brief flag' | xargs)
[[ $found == "brief flag run mine old" ]] || fail "the first node has \"$found\""
must_move "brief flag run"
