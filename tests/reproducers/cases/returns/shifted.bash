# As after a roll, rank 0 has left N0 for N1, and rank 1 has left N1 for N2. Each has then written its own restart file.
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run; sync -f .'; done
start_job -n 2 --spares 1 --rejoin manual --oversubscribe --no-spread
rank 0 true
if ! control; then
  must_drain $N1
  ferry undrain $N1
fi
must_drain $N0 --to $N1 --oversubscribe
for each in 1 0; do rank $each "echo 'rank $each' >restart; sync -f ."; done
