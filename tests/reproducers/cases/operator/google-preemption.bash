# Google Cloud's metadata service for the nodes that are named, as a mock on loopback.
need curl
. "$CASES/../control/control.inc"
build ../control/idle.c
export FERRY_METADATA_URL=
HEALTH=(--health-command 'ferry-health-reclaim gcp http://127.0.0.1:8080/$FERRY_NODE' --health-period 1)
serve_metadata() {
  for node; do
    mkdir -p "cloud/$node/computeMetadata/v1/instance"
    printf FALSE >"cloud/$node/computeMetadata/v1/instance/preempted"
    printf NONE >"cloud/$node/computeMetadata/v1/instance/maintenance-event"
  done
  python3 -m http.server --bind 127.0.0.1 --directory cloud 8080 2>/dev/null &
  await 60 listens 127.0.0.1:8080 || fail "set-up: the mock did not start"
}
preempt() { printf TRUE >"cloud/$1/computeMetadata/v1/instance/preempted"; }
