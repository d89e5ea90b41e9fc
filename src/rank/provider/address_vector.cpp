#include "rank/provider/address_vector.h"

#include <cstring>
#include <utility>

#include "rank/provider/object.h"

namespace ferry::rank::provider {

int write_name(Rank rank, void* name, std::size_t* bytes) {
  if (std::exchange(*bytes, sizeof rank) < sizeof rank) return -FI_ETOOSMALL;
  std::memcpy(name, &rank, sizeof rank);
  return 0;
}

int AddressVector::open(fid_domain* /*domain*/, fi_av_attr* attributes, fid_av** av,
                        void* context) noexcept {
  if (attributes->name != nullptr) return -FI_ENOSYS;  // one shared by the ranks of a node
  static fi_ops_av operations = [] {
    auto table = unsupported_operations<fi_ops_av>();
    table.insert = [](fid_av* self, const void* names, std::size_t count, fi_addr_t* addresses,
                      std::uint64_t, void*) noexcept {
      return static_cast<AddressVector*>(self)->insert(names, count, addresses);
    };
    table.lookup = [](fid_av* self, fi_addr_t address, void* name, std::size_t* bytes) noexcept {
      return write_name(static_cast<AddressVector*>(self)->rank_at(address), name, bytes);
    };
    table.remove = [](fid_av*, fi_addr_t*, std::size_t, std::uint64_t) noexcept { return 0; };
    return table;
  }();
  auto* vector = create<AddressVector>(FI_CLASS_AV, context);
  vector->ops = &operations;
  if (attributes->type == FI_AV_TABLE) vector->table_.resize(Endpoint::instance().size());
  *av = vector;
  return 0;
}

int AddressVector::insert(const void* names, std::size_t count, fi_addr_t* addresses) {
  if (!table_.empty() && inserted_ + count > table_.size()) return -FI_ENOSPC;
  for (std::size_t index = 0; index < count; ++index) {
    Rank rank = 0;
    std::memcpy(&rank, static_cast<const std::byte*>(names) + index * sizeof rank, sizeof rank);
    if (rank >= Endpoint::instance().size()) return -FI_EINVAL;
    if (addresses != nullptr) addresses[index] = table_.empty() ? rank : inserted_;
    if (!table_.empty()) table_[inserted_++] = rank;
  }
  return static_cast<int>(count);
}

}  // namespace ferry::rank::provider
