#include "image/guest/tree_walk.h"

#include <pthread.h>
#include <unwind.h>

#include <utility>

#include "image/guest/kept_errno.h"
#include "image/guest/state.h"

using Hook = _pthread_cleanup_buffer;

// NOLINTBEGIN(bugprone-reserved-identifier): the C library exports them, but declares them nowhere
// Each thread has a list of hooks. longjmp calls those whose frames it leaves.
extern "C" void _pthread_cleanup_push(Hook* hook, void (*routine)(void*), void* argument);
extern "C" void _pthread_cleanup_pop(Hook* hook, int executes);
// NOLINTEND(bugprone-reserved-identifier)

// Returns walk(context). The unwinder calls ferry_leave_walk() if it leaves this function's frame.
extern "C" [[gnu::visibility("hidden")]] int ferry_call_walk(void* context, int (*walk)(void*));
// The same with ferry_leave_hookless_walk().
extern "C" [[gnu::visibility("hidden")]] int ferry_call_hookless_walk(void* context,
                                                                      int (*walk)(void*));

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

bool is_on_threads_stack(const void* place) {
  static thread_local void* start = nullptr;
  static thread_local std::size_t bytes = 0;
  const KeptErrno kept;
  if (pthread_attr_t own; start == nullptr && pthread_getattr_np(pthread_self(), &own) == 0) {
    pthread_attr_getstack(&own, &start, &bytes);
    pthread_attr_destroy(&own);
  }
  return reinterpret_cast<std::uintptr_t>(place) - reinterpret_cast<std::uintptr_t>(start) < bytes;
}

}  // namespace

int call_tree_walk(void* context, int (*walk)(void*)) {
  bool has_ended = false;
  Hook own{};
  begin_tree_walk();
  // A coroutine's stack may be freed in the middle of a walk, so the list must not lead there.
  if (!is_on_threads_stack(__builtin_frame_address(0))) {
    const int result = ferry_call_hookless_walk(context, walk);
    end_tree_walk();
    return result;
  }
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

extern "C" [[gnu::used]] _Unwind_Reason_Code ferry_leave_hookless_walk(int /*version*/,
                                                                       _Unwind_Action actions) {
  if ((actions & _UA_CLEANUP_PHASE) != 0) ferry::image::end_tree_walk();
  return _URC_CONTINUE_UNWIND;
}

// 0x1b encodes the routine's address as 32 bits, relative to their own place.
asm(".pushsection .text\n"
    ".irp kind, walk, hookless_walk\n"
    ".hidden ferry_call_\\kind, ferry_leave_\\kind\n"
    ".globl ferry_call_\\kind\n"
    ".type ferry_call_\\kind, @function\n"
    "ferry_call_\\kind:\n"
    ".cfi_startproc\n"
    ".cfi_personality 0x1b, ferry_leave_\\kind\n"
    "sub $8, %rsp\n"
    ".cfi_def_cfa_offset 16\n"
    "call *%rsi\n"
    "add $8, %rsp\n"
    ".cfi_def_cfa_offset 8\n"
    "ret\n"
    ".cfi_endproc\n"
    ".endr\n"
    ".popsection");
