# MUST NOT HARM: as listing-order-of-ended-go-library, but the helper loads the library by dlopen.
# Rule: it finds the same order, or the drain is refused by name.
LIBRARY_OPTIONS=(-DSTARTS_RUNTIME)
. "$CASES/listing-order-of-ended-go-library.sh"
