// An error handler may throw through the wrappers. The program's unwinder then describes their
// frames in a layout that this library's private C++ runtime may not know, as with LLVM's. So the
// linker sends the calls of a clean-up here, and such an exception stays with the program's.
#include <dlfcn.h>
#include <unwind.h>

#include <bit>

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names
extern "C" {

using Personality = _Unwind_Reason_Code(int, _Unwind_Action, _Unwind_Exception_Class,
                                        _Unwind_Exception*, _Unwind_Context*);
void __real__Unwind_Resume(_Unwind_Exception*);
[[gnu::visibility("hidden")]] extern const char __ehdr_start[], __etext[];

// The exception whose clean-up runs now, if the program's runtime has begun that.
static thread_local const _Unwind_Exception* programs_exception = nullptr;
static thread_local void* programs_resume = nullptr;

static bool is_own_code(const void* address) {
  return address >= __ehdr_start && address < __etext;
}

// As the library that has this address would find it, whatever its scope.
static void* find_beside(const void* address, const char* name) {
  Dl_info place{};
  if (dladdr(address, &place) == 0) return nullptr;
  void* const library = dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return nullptr;
  void* const found = dlsym(library, name);
  dlclose(library);
  return found;
}

// For an unwinder that is linked in statically, and so cannot be called.
static _Unwind_Reason_Code leave_out_clean_ups(int /*version*/, _Unwind_Action /*actions*/,
                                               _Unwind_Exception_Class /*kind*/,
                                               _Unwind_Exception* /*exception*/,
                                               _Unwind_Context* /*context*/) {
  return _URC_CONTINUE_UNWIND;
}

// Only in GCC's layout does the private runtime find the frame's address, which is in this library.
static Personality* choose_personality(const void* unwinder, const _Unwind_Exception* exception,
                                       _Unwind_Context* context, Personality* own) {
  if (programs_exception == exception) programs_exception = nullptr;
  if (is_own_code(unwinder)) return own;
  const bool has_own_layout = is_own_code(std::bit_cast<const void*>(_Unwind_GetIP(context)));
  const auto* const thrower = reinterpret_cast<const void*>(exception->exception_cleanup);
  const auto find = [&](const void* address, const char* name) {
    return has_own_layout ? dlsym(RTLD_DEFAULT, name) : find_beside(address, name);
  };
  void* const programs = find(thrower, "__gxx_personality_v0");
  programs_resume = find(unwinder, "_Unwind_Resume");
  if (programs == nullptr || programs_resume == nullptr)
    return has_own_layout ? own : leave_out_clean_ups;
  programs_exception = exception;
  return reinterpret_cast<Personality*>(programs);
}

#define FERRY_WRAP_PERSONALITY(name)                                                            \
  Personality __real_##name;                                                                    \
  _Unwind_Reason_Code __wrap_##name(int version, _Unwind_Action actions,                        \
                                    _Unwind_Exception_Class kind, _Unwind_Exception* exception, \
                                    _Unwind_Context* context) {                                 \
    return choose_personality(__builtin_return_address(0), exception, context, __real_##name)(  \
        version, actions, kind, exception, context);                                            \
  }

FERRY_WRAP_PERSONALITY(__gxx_personality_v0)
FERRY_WRAP_PERSONALITY(__gcc_personality_v0)  // GCC gives it to functions with only clean-ups

void __wrap__Unwind_Resume(_Unwind_Exception* exception) {
  if (exception != programs_exception) return __real__Unwind_Resume(exception);
  reinterpret_cast<decltype(&_Unwind_Resume)>(programs_resume)(exception);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
