#include "image/guest/tree_walk.h"

#include <unwind.h>

// A destructor would need this library's private unwinder, which cannot work with the system's. But
// any unwinder calls the personality routine of each frame that it leaves, and this one needs none.
extern "C" [[gnu::used]] _Unwind_Reason_Code ferry_leave_walk(int /*version*/,
                                                              _Unwind_Action actions) {
  if ((actions & _UA_CLEANUP_PHASE) != 0) ferry::image::end_tree_walk();
  return _URC_CONTINUE_UNWIND;
}

// 0x1b encodes the routine's address as 32 bits, relative to their own place.
asm(".pushsection .text\n"
    ".hidden ferry_call_walk, ferry_leave_walk\n"
    ".globl ferry_call_walk\n"
    ".type ferry_call_walk, @function\n"
    "ferry_call_walk:\n"
    ".cfi_startproc\n"
    ".cfi_personality 0x1b, ferry_leave_walk\n"
    "sub $8, %rsp\n"
    ".cfi_def_cfa_offset 16\n"
    "call *%rsi\n"
    "add $8, %rsp\n"
    ".cfi_def_cfa_offset 8\n"
    "ret\n"
    ".cfi_endproc\n"
    ".popsection");
