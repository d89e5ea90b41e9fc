# Two jobs of one user, `model` and `other`, which work in `run` and `other` on the first node.
. "$CASES/files.bash"
declare -A jobs
as_job() { ORDERS=$TOP/orders-$1 JOB=${jobs[$1]:-}; }
start_named() {
  as_job "$1"
  install -d -o $OWNER "$ORDERS"
  WORK=$DISK/$2 start_job -n 1 --spares 2 --job "$1"
  jobs[$1]=$JOB
  rank 0 true
}
start_both() { make_site 3; on $N0 'mkdir run other'; start_named other other; start_named model run; }
drain_both() { inside $N0 "$FERRY" drain --here >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"; }
reboot_cleanly() { inside $N0 sync -f "$DISK"; switch_off $N0; renew_boot_id $N0; connect $N0; }
undrain_both() {
  inside $N0 "$FERRY" undrain --here >>"$DRAINS" 2>&1
  for name in model other; do ferry undrain $N0 --job $name >>"$DRAINS" 2>&1; done
}
# The model ends first. STATUSES gets both exit statuses.
end_both() {
  STATUSES=
  for name in model other; do as_job $name; rank 0 'echo end >log'; end_job; STATUSES+=${STATUSES:+ }$JOB_STATUS; done
}
