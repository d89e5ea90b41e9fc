#include "rank/mpi/private_stubs.h"

#include <dlfcn.h>

#include <filesystem>

namespace ferry::rank::mpi {
namespace {

using Objects = std::vector<Object>;

template <class Visit>
void for_each_mpi_import(const Object& library, Visit visit) {
  const auto filter = [&](const Import& import) {
    if (std::string_view(import.name).starts_with("MPI_")) visit(import);
  };
  library.for_each_import(library.data_relocations(), filter);
  library.for_each_import(library.call_relocations(), filter);
}

// Every true MPI has the profiling interface.
bool is_true_mpi(const Object& object) {
  return object.defines("PMPI_Init");
}

bool is_wrappers_library(const Object& object) {
  return object.segment_at(reinterpret_cast<std::uintptr_t>(&is_true_mpi), PT_LOAD) != nullptr;
}

// This uses no heap, which the program's allocator may not have ready yet.
bool may_call_a_stub(const Object& library) {
  bool may = false;
  for_each_mpi_import(library, [&](const Import& import) {
    const auto defines = [&](const Object& each) {
      return !is_true_mpi(each) && each.defines(import.name);
    };
    may = may || find_object(defines).has_value();
  });
  return may;
}

bool answers_to(const Object& object, std::string_view name) {
  const std::uintptr_t own_name = object.entry(DT_SONAME);
  return (own_name != 0 && name == object.table<const char>(DT_STRTAB) + own_name) ||
         std::filesystem::path(object.path).filename() == std::filesystem::path(name).filename();
}

bool is_among(const Objects& objects, const Object& object) {
  return std::ranges::count(objects, object.base, &Object::base) > 0;
}

// The object and all that it needs, breadth first, as the loader searches them. Asking the loader
// would take a dlopen, which runs constructors out of their order.
Objects scope_of(const Object& root, const Objects& all) {
  Objects scope{root};
  for (std::size_t at = 0; at < scope.size(); ++at) {
    for (const std::string_view name : scope[at].needed_names()) {
      const auto found =
          std::ranges::find_if(all, [&](const Object& each) { return answers_to(each, name); });
      if (found != all.end() && !is_among(scope, *found)) scope.push_back(*found);
    }
  }
  return scope;
}

// The module whose dlopen has brought the library is the earliest object that needs it.
Objects private_scope_of(const Object& library, const Objects& all) {
  for (const Object& module : all) {
    if (Objects scope = scope_of(module, all); is_among(scope, library)) return scope;
  }
  return {};
}

// The program's own definition comes before a wrapper, and any global one before a private one.
bool has_only_wrapper(const char* name) {
  const bool has = is_wrappers_library(object_at(dlsym(RTLD_DEFAULT, name))) &&
                   dlsym(RTLD_NEXT, name) == nullptr;
  dlerror();
  return has;
}

}  // namespace

// What needs a true MPI is a profiling tool, and no stub.
void bind_to_private_stub(const Object& library) {
  if (!may_call_a_stub(library) || dlsym(RTLD_NEXT, "PMPI_Init") != nullptr) return;
  const Objects all = list_objects();
  const Objects scope = private_scope_of(library, all);
  for_each_mpi_import(library, [&](const Import& import) {
    const auto first =
        std::ranges::find_if(scope, [&](const Object& each) { return each.defines(import.name); });
    if (first != scope.end() && has_only_wrapper(import.name) &&
        std::ranges::none_of(scope_of(*first, all), is_true_mpi))
      library.set(import.word, first->address_of(import.name));
  });
  dlerror();
}

}  // namespace ferry::rank::mpi
