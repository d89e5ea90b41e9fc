// The definition of a C library function that the program would get without ferry.
#pragma once

#include <dlfcn.h>

#include <atomic>

namespace ferry::image {

// Each is looked up as this library is loaded, since a later lookup may wait for the loader's lock
// and is not safe in a signal handler. Libraries that start earlier cause it at their first call.
template <class Lookup>
class NextDefinition {
 public:
  static void* get() {
    static_cast<void>(found_at_load);
    if (address == nullptr) address = Lookup::find();
    return address;
  }

 private:
  static inline std::atomic<void*> address = nullptr;
  // The program must not find the error of one that this C library lacks.
  static inline const bool found_at_load = get() != nullptr || dlerror() == nullptr;
};

}  // namespace ferry::image

#define FERRY_NEXT_BY(name, lookup)                                                          \
  ([] {                                                                                      \
    struct Lookup {                                                                          \
      static void* find() {                                                                  \
        return lookup;                                                                       \
      }                                                                                      \
    };                                                                                       \
    return reinterpret_cast<decltype(&(name))>(ferry::image::NextDefinition<Lookup>::get()); \
  }())

#define FERRY_NEXT(name) FERRY_NEXT_BY(name, dlsym(RTLD_NEXT, #name))

// For a function that has several versions, of which dlsym gives the oldest before glibc 2.36.
#define FERRY_NEXT_VERSION(name, version) FERRY_NEXT_BY(name, dlvsym(RTLD_NEXT, #name, version))
