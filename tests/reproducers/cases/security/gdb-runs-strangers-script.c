// A library with a script for gdb in it.
__asm__(
    ".pushsection \".debug_gdb_scripts\", \"MS\", @progbits, 1\n"
    ".byte 4\n"
    ".ascii \"script\\n\"\n"
    ".asciz \"open('/mnt/made-by-gdb', 'w').close()\\n\"\n"
    ".popsection\n");
