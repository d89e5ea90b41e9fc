# NO DRAIN: each rank is a script that runs a serial tool in `apptainer exec --writable`.
# Rule: the job runs as under mpirun.
# Cause: bind_installation() in cli/launch/container.cpp adds a mount, whose point Apptainer does not make in a writable image.
need apptainer
mkdir -p image/{usr,etc,tmp,proc,sys,dev,var/{tmp,local},.singularity.d/env} "$SCRATCH"/opt/{bin,lib}
ln -s usr/{bin,lib,lib64} image
touch image/etc/{resolv.conf,passwd,group,hosts,localtime}
cp "$FERRY" "$SCRATCH/opt/bin/" && cp -R "${FERRY%/bin/ferry}/lib/ferry" "$SCRATCH/opt/lib/"
echo 'apptainer --silent exec --writable --no-mount tmp,home,cwd --bind /usr image /bin/echo done' >wrapper
chown -R nobody: "$SCRATCH"
launcher=("$SCRATCH/opt/bin/ferry" run --local 1)
control && launcher=(mpirun.openmpi)
setpriv --reuid nobody --regid nogroup --clear-groups env HOME="$PWD" "${launcher[@]}" --bind-to none -n 1 sh wrapper >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right done
