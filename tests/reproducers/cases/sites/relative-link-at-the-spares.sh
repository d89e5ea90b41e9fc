# As scratch-is-a-link-at-the-spares, with a relative link: /scratch -> ssd.
TARGET=ssd
. "$CASES/scratch-is-a-link-at-the-spares.sh"
