#include "image/guest/tree_walk.h"

#include <pthread.h>
#include <unwind.h>

#include <utility>

#include "image/guest/state.h"

using Hook = _pthread_cleanup_buffer;

// NOLINTBEGIN(bugprone-reserved-identifier): the C library exports them, but declares them nowhere
// Each thread has a list of hooks. longjmp calls those whose frames it leaves.
extern "C" void _pthread_cleanup_push(Hook* hook, void (*routine)(void*), void* argument);
extern "C" void _pthread_cleanup_pop(Hook* hook, int executes);
// NOLINTEND(bugprone-reserved-identifier)

// Returns walk(context). The unwinder calls ferry_leave_walk() if it leaves this function's frame.
extern "C" [[gnu::visibility("hidden")]] int ferry_call_walk(void* context, int (*walk)(void*));

namespace ferry::image {
namespace {

// A coroutine may jump back into a walk that it has jumped out of.
void end_once(void* has_ended) {
  if (!std::exchange(*static_cast<bool*>(has_ended), true)) end_tree_walk();
}

// Takes the innermost hook that matches off the list. Coroutines may end their walks in any order.
template <class Matches>
const Hook* take_hook(Matches matches) {
  Hook head{};
  _pthread_cleanup_push(&head, [](void*) {}, nullptr);
  Hook** link = &head.__prev;
  while (*link != nullptr && !matches(**link)) link = &(*link)->__prev;
  const Hook* const found = *link;
  if (found != nullptr) *link = found->__prev;
  _pthread_cleanup_pop(&head, 0);
  return found;
}

void end_innermost_walk() {
  if (const Hook* own = take_hook([](const Hook& hook) { return hook.__routine == end_once; }))
    end_once(own->__arg);
}

}  // namespace

int call_tree_walk(void* context, int (*walk)(void*)) {
  bool has_ended = false;
  Hook own{};
  begin_tree_walk();
  _pthread_cleanup_push(&own, end_once, &has_ended);
  const int result = ferry_call_walk(context, walk);
  take_hook([&](const Hook& hook) { return &hook == &own; });
  end_once(&has_ended);
  return result;
}

}  // namespace ferry::image

// A destructor would need this library's private unwinder, which cannot work with the system's. But
// any unwinder calls the personality routine of each frame that it leaves, and this one needs none.
extern "C" [[gnu::used]] _Unwind_Reason_Code ferry_leave_walk(int /*version*/,
                                                              _Unwind_Action actions) {
  if ((actions & _UA_CLEANUP_PHASE) != 0) ferry::image::end_innermost_walk();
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
