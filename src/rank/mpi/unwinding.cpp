// An error handler may throw through the wrappers. The program's unwinder then describes their
// frames in a layout that this library's private C++ runtime may not know, as with LLVM's. So the
// linker sends the calls of a clean-up here, and such an exception stays with the program's.
#include <dlfcn.h>
#include <unwind.h>

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names
extern "C" {

using Personality = _Unwind_Reason_Code(int, _Unwind_Action, _Unwind_Exception_Class,
                                        _Unwind_Exception*, _Unwind_Context*);
void __real__Unwind_Resume(_Unwind_Exception*);
[[gnu::visibility("hidden")]] extern const char __ehdr_start[], __etext[];

// The exception whose clean-up runs now, if the program's runtime has begun that.
static thread_local const _Unwind_Exception* programs_exception = nullptr;

static Personality* choose_personality(const void* caller, const _Unwind_Exception* exception,
                                       Personality* own) {
  const auto* const unwinder = static_cast<const char*>(caller);
  const bool is_private = unwinder >= __ehdr_start && unwinder < __etext;
  void* const programs = is_private ? nullptr : dlsym(RTLD_DEFAULT, "__gxx_personality_v0");
  if (programs != nullptr) {
    programs_exception = exception;
    return reinterpret_cast<Personality*>(programs);
  }
  if (programs_exception == exception) programs_exception = nullptr;
  return own;
}

#define FERRY_WRAP_PERSONALITY(name)                                                            \
  Personality __real_##name;                                                                    \
  _Unwind_Reason_Code __wrap_##name(int version, _Unwind_Action actions,                        \
                                    _Unwind_Exception_Class kind, _Unwind_Exception* exception, \
                                    _Unwind_Context* context) {                                 \
    return choose_personality(__builtin_return_address(0), exception, __real_##name)(           \
        version, actions, kind, exception, context);                                            \
  }

FERRY_WRAP_PERSONALITY(__gxx_personality_v0)
FERRY_WRAP_PERSONALITY(__gcc_personality_v0)  // GCC gives it to functions with only clean-ups

void __wrap__Unwind_Resume(_Unwind_Exception* exception) {
  void* const programs =
      exception == programs_exception ? dlsym(RTLD_DEFAULT, "_Unwind_Resume") : nullptr;
  if (programs == nullptr) return __real__Unwind_Resume(exception);
  reinterpret_cast<decltype(&_Unwind_Resume)>(programs)(exception);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
