# NO DRAIN: a coupled run under Intel MPI has a program on each of two nodes. Only the first names a directory, which has input of the same name.
# Rule: the second reads the input in the script's directory, as under Intel's mpiexec, where -wdir reaches later parts only on the same node.
. "$CASES/other_mpis.bash"
NAME=serial-tool-joins-the-job build_with intel
mkdir ocean
echo 1 >factor
echo 2 >ocean/factor
cat >remote-shell <<'END'
#!/bin/bash
while [[ $1 == -* ]]; do shift; done
cd / && exec sh -c "${*:2}"
END
chmod +x remote-shell
line=(-ppn 1 -n 1 -wdir "$PWD/ocean" sed 's/^/ocean /' factor : -n 1 sed 's/^/ice /' factor)
if control; then
  under_its_mpiexec -bootstrap ssh -bootstrap-exec "$PWD/remote-shell" -localhost 127.0.0.1 -hosts 127.0.0.2,127.0.0.3 "${line[@]}"
else
  launch 2 --emulate intel "${line[@]}"
fi
must_be_right 'ocean 2' 'ice 1'
