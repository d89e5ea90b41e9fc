#include "rank/mpi/one_sided/datatypes.h"

#include <mutex>
#include <unordered_map>
#include <utility>

#include "rank/mpi/one_sided/decoding.h"
#include "rank/mpi/one_sided/windows.h"
#include "rank/provider/port.h"

namespace ferry::rank::mpi::one_sided {
namespace {

using window::Datatype;

struct Predefined {
  Handle handle;
  Datatype type;
};

// Predefined datatypes last as long as the library, so these need no lock. An entry is the last one
// that was looked up with its hash.
constinit std::array<std::atomic<const Predefined*>, 256> recent{};

std::mutex mutex;  // for the rest
std::optional<int> attribute_key;
unsigned library_start = 0;  // in which those were made

std::unordered_map<Handle, Predefined>& all_predefined() {
  static auto& all = *new std::unordered_map<Handle, Predefined>;
  return all;
}

std::atomic<const Predefined*>& recent_entry(Handle handle) {
  return recent[handle * 0x9e37'79b9'7f4a'7c15 >> 56];
}

const Datatype* find_recent(Handle handle) {
  const Predefined* const entry = recent_entry(handle).load(std::memory_order_acquire);
  return entry != nullptr && entry->handle == handle ? &entry->type : nullptr;
}

const Datatype& predefined(Handle handle) {
  auto& all = all_predefined();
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
  if (!attribute_key) attribute_key = make_attribute_key();
  const int key = *attribute_key;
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

void forget_datatypes_of_earlier_starts() {
  const std::scoped_lock lock(mutex);
  const unsigned start = provider::Port::times_opened;
  if (std::exchange(library_start, start) == start) return;
  std::ranges::fill(recent, nullptr);
  all_predefined().clear();
  attribute_key.reset();
}

const Datatype& datatype_of(Handle type) {
  const Datatype* const known = find_recent(type);
  return known != nullptr ? *known : look_up(type);
}

const Datatype* find_predefined(Handle type) {
  const Datatype* const known = find_recent(type);
  return known != nullptr || !is_predefined(type) ? known : &look_up(type);
}

}  // namespace ferry::rank::mpi::one_sided
