// An error handler may throw through the wrappers. The program's unwinder then describes their
// frames in a layout that this library's private C++ runtime may not know, as with LLVM's. So the
// linker sends the two calls of a clean-up here, and such an exception stays with the program's.
#include <dlfcn.h>
#include <unwind.h>

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names
extern "C" {

using Personality = _Unwind_Reason_Code(int, _Unwind_Action, _Unwind_Exception_Class,
                                        _Unwind_Exception*, _Unwind_Context*);
Personality __real___gxx_personality_v0;
void __real__Unwind_Resume(_Unwind_Exception*);
[[gnu::visibility("hidden")]] extern const char __ehdr_start[], __etext[];

// The exception whose clean-up runs now, if the program's runtime has begun that.
static thread_local const _Unwind_Exception* programs_exception = nullptr;

_Unwind_Reason_Code __wrap___gxx_personality_v0(int version, _Unwind_Action actions,
                                                _Unwind_Exception_Class kind,
                                                _Unwind_Exception* exception,
                                                _Unwind_Context* context) {
  const auto* const unwinder = static_cast<const char*>(__builtin_return_address(0));
  const bool is_private = unwinder >= __ehdr_start && unwinder < __etext;
  void* const programs = is_private ? nullptr : dlsym(RTLD_DEFAULT, "__gxx_personality_v0");
  if (programs == nullptr) {
    if (programs_exception == exception) programs_exception = nullptr;
    return __real___gxx_personality_v0(version, actions, kind, exception, context);
  }
  programs_exception = exception;
  return reinterpret_cast<Personality*>(programs)(version, actions, kind, exception, context);
}

void __wrap__Unwind_Resume(_Unwind_Exception* exception) {
  void* const programs =
      exception == programs_exception ? dlsym(RTLD_DEFAULT, "_Unwind_Resume") : nullptr;
  if (programs == nullptr) return __real__Unwind_Resume(exception);
  reinterpret_cast<decltype(&_Unwind_Resume)>(programs)(exception);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
