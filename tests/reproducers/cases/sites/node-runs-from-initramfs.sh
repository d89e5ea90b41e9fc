# Stateless nodes run from their initramfs, so /tmp is on a mount of the type rootfs. A rank appends to a file there before and after a drain.
# Rule: it reads both lines, or the drain is refused. In a control run each /tmp is a tmpfs.
# Only a kernel that boots makes such a mount, so this uses QEMU. GUEST_ROOT has Debian's linux-image-amd64 and busybox-static, unpacked or installed.
need qemu-system-x86_64
guest=${GUEST_ROOT:-}
kernel=$(compgen -G "$guest/boot/vmlinuz-*" | head -1)
[[ -n $kernel && -x $guest/bin/busybox ]] || skip "needs a kernel and busybox-static in GUEST_ROOT"
build ../returns/obey.c
built=${FERRY%/bin/ferry}
mkdir -p top/{usr,etc,proc,sys,dev,tmp,run,var/local,shared,spare-tmp,modules,opt/ferry}
ln -s usr/{bin,sbin,lib,lib64} top
cp "$guest/bin/busybox" program top
modules="virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci netfs fscache 9pnet 9pnet_virtio 9p"
for name in $modules; do find "$guest/lib/modules/${kernel##*vmlinuz-}" -name "$name.ko" -exec cp {} top/modules \;; done
cat >top/init <<END
#!/busybox sh
for name in $modules; do /busybox insmod /modules/\$name.ko; done
for name in usr etc opt/ferry; do /busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 \${name#*/} /\$name; done
SEPARATE_TMP=$(control && echo 1) /bin/bash /job
/busybox poweroff -f
END
cat >top/job <<'END'
export PATH=/opt/ferry/bin:/usr/bin:/usr/sbin HOME=/shared
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mount --mkdir -t tmpfs shm /dev/shm
mount -t tmpfs shared /shared; ip link set lo up; hostname localhost; cd /shared
(umask 077; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >key)
[[ -z $SEPARATE_TMP ]] || { mount -t tmpfs tmp /tmp; mount -t tmpfs tmp /spare-tmp; }
ferry agent --listen 127.0.0.10:7600 --key key &
unshare --mount sh -c 'mount --bind /spare-tmp /tmp; exec ferry agent --listen 127.0.0.11:7600 --key key' &
until [[ $(ss -Hltn sport = 7600 | wc -l) == 2 ]]; do sleep 0.5; done
ferry run --bind-to none --launcher none --key key --host 127.0.0.10,127.0.0.11 --spares 1 -n 1 /program /shared &
rank() { echo "$1" >draft; mv draft order.0; while [[ -e order.0 ]]; do sleep 0.5; done; }
rank 'echo "day 1" >>/tmp/history; sync /tmp/history'
ferry drain 127.0.0.10; drained=$?
rank 'echo "day 2" >>/tmp/history; cp /tmp/history /shared/read'
touch stop; wait $!
echo "outcome: drain $drained, job $?, and the rank reads" $(<read)
END
chmod +x top/init
(cd top && find . | "$guest/bin/busybox" cpio -o -H newc) >initramfs
shares=()
for pair in usr=/usr etc=/etc "ferry=$built"; do
  shares+=(-virtfs "local,mount_tag=${pair%%=*},path=${pair#*=},security_model=none,readonly=on,multidevs=remap")
done
qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 1500 -nic none -nographic -no-reboot "${shares[@]}" \
  -kernel "$kernel" -initrd initramfs -append 'console=ttyS0 quiet panic=-1 mitigations=off' >"$SCRATCH/guest.log"
outcome=$(tr -d '\r' <"$SCRATCH/guest.log" | sed -n 's/^outcome: //p')
[[ -n $outcome ]] || fail "set-up: the guest has not run the job"
[[ $outcome == "drain "[01]", job 0, and the rank reads day 1 day 2" ]] || fail "$outcome"
ok
