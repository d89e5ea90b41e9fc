# Runs the case's Python file on a real Slurm site, as the group `batch` does. With SUITE, that is the Slurm of a later Debian.
need slurmctld
PACKAGES="slurmctld slurmd slurm-client slurm-wlm-basic-plugins slurmdbd slurm-wlm-mysql-plugin"
NEWER=()
if [[ -n ${SUITE:-} ]]; then
  [[ -e ${XDG_CACHE_HOME:-$HOME/.cache}/ferry/debian/$SUITE-$(cksum <<<"$PACKAGES" | cut -d' ' -f1)/complete ]] ||
    skip "first run: scripts/with-debian $SUITE '$PACKAGES' true"
  NEWER=("$HERE/../../scripts/with-debian" "$SUITE" "$PACKAGES")
fi
PYTHONPATH=$HERE/../system:$CASES:$CASES/../batch "${NEWER[@]}" /usr/bin/python3 "$CASES/${NAME//-/_}.py" >"$OUT" 2>&1
[[ -s $SCRATCH/judged ]] || fail "set-up: $(tail -1 "$OUT")"
[[ $(<"$SCRATCH/judged") == ok ]] && ok
fail "$(<"$SCRATCH/judged")"
