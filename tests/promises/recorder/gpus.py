"""Each host has two GPUs on the stand-in driver of tests/programs/gpu."""

from .lab import ROOT

GPUS = ROOT / "gpus"
GPU_ENVIRONMENT = {
    "FERRY_MOVE_GPUS": "1",
    "STAND_IN_GPUS": str(GPUS),
    "LD_LIBRARY_PATH": str(ROOT / "ferry/tests/programs/gpu/stand-in"),
}
GPU_BOOT_SCRIPT = f"""
    node={GPUS}/$(stat -Lc %i /proc/self/ns/net); rm -rf $node; install -d -m 777 $node
    (echo 580.1; for _ in 0 1; do echo GPU-$(cat /proc/sys/kernel/random/uuid) H200 256 0; done) >$node/gpus
    mkdir /run/dev; mount -t tmpfs -o mode=1777 devices /run/dev; cd /run/dev
    for name in null zero full random urandom tty ptmx fd stdin stdout stderr; do cp -a /dev/$name .; done
    mkdir pts shm; mount --bind /dev/pts pts; mount --bind /dev/shm shm
    cp -a /dev/full nvidiactl; touch nvidia0 nvidia1; chmod 666 nvidia?; cd /; mount --move /run/dev /dev"""
