# NO DRAIN: Open MPI was linked with -Bsymbolic-functions, as on Ubuntu, and a file has two handles.
# Rule: the job does what it does under mpirun.
need readelf
build
component=$(ompi_info --path pkglibdir --parsable | cut -d: -f3)/mca_sharedfp_lockedfile.so
[[ -f $component ]] || skip "needs Open MPI's components as files"
# A symbol with protected visibility binds within its library, as that flag makes all functions do.
table=$(readelf -SW "$component" | sed -n 's/.* DYNSYM  *[0-9a-f]*  *\([0-9a-f]*\) .*/\1/p')
index=$(readelf --dyn-syms -W "$component" | awk '$8 == "mca_sharedfp_lockedfile_file_open" { print $1 + 0 }')
cp "$component" symbolic.so
printf '\3' | dd of=symbolic.so bs=1 seek=$((0x$table + 24 * index + 5)) conv=notrunc status=none
mount --bind symbolic.so "$component" || fail "set-up: cannot replace the component"
launch 1 -n 2 ./program
must_be_right "rank 0 read 10" "rank 1 read 11"
