# NO DRAIN: as tunnel-device-bypassed, but the tunnel's device is a tap, which has the type of Ethernet.
# Rule: no MPI message is seen outside the tunnel. In a control run the device is a tun.
if ! control; then
  cp -r "$HERE/cases" "$SCRATCH/with-tap"
  CASES=$SCRATCH/with-tap/security
  sed -i 's/mode tun$/mode tap/' "$CASES/tunnels.bash"
  sed -i 's/0x400454CA, 1,/0x400454CA, 2,/' "$CASES/tunnel.py"
  grep -q 'mode tap$' "$CASES/tunnels.bash" || fail "set-up: the device is no tap"
fi
. "$CASES/tunnel-device-bypassed.sh"
