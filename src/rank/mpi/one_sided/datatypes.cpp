#include "rank/mpi/one_sided/datatypes.h"

#include <mutex>
#include <unordered_map>

#include "rank/mpi/one_sided/decoding.h"
#include "rank/mpi/one_sided/windows.h"

namespace ferry::rank::mpi::one_sided {
namespace {

using window::Datatype;

struct Predefined {
  Handle handle;
  Datatype type;
};

// Predefined datatypes last for ever, so these need no lock. An entry is the last one that was
// looked up with its hash.
constinit std::array<std::atomic<const Predefined*>, 256> recent{};
std::mutex mutex;

std::atomic<const Predefined*>& recent_entry(Handle handle) {
  return recent[handle * 0x9e37'79b9'7f4a'7c15 >> 56];
}

const Datatype& predefined(Handle handle) {
  static auto& all = *new std::unordered_map<Handle, Predefined>;
  auto found = all.find(handle);
  if (found == all.end()) found = all.emplace(handle, Predefined{handle, decode(handle)}).first;
  recent_entry(handle) = &found->second;
  return found->second.type;
}

int make_attribute_key() {
  const auto copy_nothing = [](Handle, int, void*, void*, void*, int* is_copied) {
    return *is_copied = 0;
  };
  const auto destroy = [](Handle, int, void* value, void*) {
    delete static_cast<Datatype*>(value);
    return 0;
  };
  int key = 0;
  FERRY_MPI(_Type_create_keyval, +copy_nothing, +destroy, &key, nullptr);
  return key;
}

// A derived datatype keeps its decoded form as an attribute, which ends with it.
[[gnu::noinline]] const Datatype& look_up(Handle handle) {
  const std::scoped_lock lock(mutex);
  if (is_predefined(handle)) return predefined(handle);
  static const int key = make_attribute_key();
  Datatype* type = nullptr;
  int is_set = 0;
  FERRY_MPI(_Type_get_attr, handle, key, &type, &is_set);
  if (is_set == 0) FERRY_MPI(_Type_set_attr, handle, key, type = new Datatype(decode(handle)));
  return *type;
}

void before_renaming(Handle raw) {
  if (!take_over_windows()) return;
  const Handle type = library.handle(raw);
  if (type != 0 && type != library.null_type) note_first_name(type);
}

}  // namespace

FERRY_WRAP(Type_set_name, (Handle type, const char* name), (type, name), before_renaming(type);
           return next(type, name))

const Datatype& datatype_of(Handle type) {
  const Predefined* const entry = recent_entry(type).load(std::memory_order_acquire);
  return entry != nullptr && entry->handle == type ? entry->type : look_up(type);
}

}  // namespace ferry::rank::mpi::one_sided
