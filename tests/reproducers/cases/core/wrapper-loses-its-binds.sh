# NO DRAIN: each rank is a script that exports SINGULARITY_BIND, and then runs a serial tool in Apptainer.
# Rule: the tool sees the bound directory, as under mpirun.
# Cause: bind_installation() in cli/launch/container.cpp gives ranks APPTAINER_BIND, which Apptainer prefers to the script's variable.
need apptainer
mkdir -p image/{usr,etc,tmp,proc,sys,dev,data,var/{tmp,local},.singularity.d/env} "$SCRATCH"/opt/{bin,lib} input
ln -s usr/{bin,lib,lib64} image
cp "$FERRY" "$SCRATCH/opt/bin/" && cp -R "${FERRY%/bin/ferry}/lib/ferry" "$SCRATCH/opt/lib/"
echo default >image/data/settings
echo mine >input/settings
cat >wrapper <<'END'
export SINGULARITY_BIND=$PWD/input:/data
apptainer --silent exec --no-mount tmp --bind /usr,/etc image /bin/cat /data/settings
END
chown -R nobody: "$SCRATCH"
launcher=("$SCRATCH/opt/bin/ferry" run --local 1)
control && launcher=(mpirun.openmpi)
setpriv --reuid nobody --regid nogroup --clear-groups env HOME="$PWD" "${launcher[@]}" --bind-to none -n 1 sh wrapper >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right mine
