# As old-store-gives-input-back, but the first node is gone, and the spare takes its place.
GONE=1
. "$CASES/old-store-gives-input-back.sh"
