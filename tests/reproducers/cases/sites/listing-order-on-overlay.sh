# As listing-order-on-xfs, on an overlay whose upper layer is on ext4, as /tmp is in a container.
ON=overlay-on-ext4
. "$CASES/listing-order-on-xfs.sh"
