// MPI_Win_allocate_shared gives the ranks of a group one memory. The library sees only a window on
// memory that each rank has brought, and goes on believing that each is alone.
#include <algorithm>

#include "base/log.h"
#include "base/random.h"
#include "rank/group_memory.h"
#include "rank/mpi/one_sided/communicators.h"
#include "rank/mpi/one_sided/windows.h"
#include "rank/pmi/start_up.h"
#include "rank/window/shared_layout.h"

namespace ferry::rank::mpi::one_sided {
namespace {

using window::Region;
using window::SharedLayout;

// The arguments of MPI_Win_allocate_shared.
struct Request {
  Address bytes;
  Address unit;
  Handle info;
  Handle communicator;
  void** base;
  void* place;
};

// What each rank tells the others.
struct Member {
  window::SharedPart part;
  std::uint64_t id = 0;  // the first rank's counts
  Rank rank = 0;
  Rank group = 0;
};

template <class Field>
std::vector<Field> list_of(std::span<const Member> members, Field Member::* field) {
  std::vector<Field> all(members.size());
  std::ranges::transform(members, all.begin(), field);
  return all;
}

// Collective. MPI's error code cannot carry the reason, so the first rank that has failed prints
// it.
template <class Value>
bool all_succeed(const Result<Value>& own, Handle communicator) {
  const std::vector<char> all = gather_from_all<char>(own ? 1 : 0, communicator);
  const auto failed = std::ranges::find(all, 0);
  if (failed - all.begin() == rank_in(communicator) && !own)
    say("MPI_Win_allocate_shared fails: {}", own.error().message);
  return failed == all.end();
}

// Collective. Null at all ranks or at none.
std::shared_ptr<GroupMemory> share_memory(const std::optional<SharedLayout>& layout,
                                          std::span<const Member> members, Handle communicator) {
  auto memory = layout ? GroupMemory::reserve(layout->bytes, layout->alignment)
                       : fail("its parts are larger than any address space");
  if (!all_succeed(memory, communicator)) return nullptr;
  const Result<> shared = (*memory)->share(members.front().id, list_of(members, &Member::rank));
  return all_succeed(shared, communicator) ? std::move(*memory) : nullptr;
}

int allocate_for_group(const Request& request, std::span<const Member> members) {
  const auto layout = SharedLayout::of(list_of(members, &Member::part));
  const std::shared_ptr<GroupMemory> memory = share_memory(layout, members, request.communicator);
  if (!memory) return fail_for_lack_of_memory(request.communicator);
  std::vector<Region> regions = layout->regions_at(memory->start());
  const Region own = regions[rank_in(request.communicator)];
  auto own_part = std::make_unique<window::OwnPart>(
      memory, own, bounds_of(request.bytes, request.unit), size_of(request.communicator));
  *request.base = reinterpret_cast<void*>(own.base);
  const int error =
      FERRY_MPI(_Win_create, *request.base, request.bytes, static_cast<int>(request.unit),
                request.info, request.communicator, request.place);
  if (error != 0) return error;
  return take_over(std::move(own_part), request.communicator, request.place, flavor_shared,
                   std::move(regions));
}

// Collective. Empty unless the call is valid, and for several ranks of one group.
std::vector<Member> find_members(const Request& request) {
  if (!take_over_windows() || request.bytes < 0 || request.unit <= 0 || request.base == nullptr ||
      is_null_communicator(request.communicator) || is_intercommunicator(request.communicator) ||
      size_of(request.communicator) == 1)
    return {};
  const Endpoint& endpoint = Endpoint::instance();
  const Member own{.part = {static_cast<std::uint64_t>(request.bytes),
                            static_cast<std::uint32_t>(alignment_in(request.info)),
                            value_in(request.info, "alloc_shared_noncontig") == "true"},
                   .id = random_number(),
                   .rank = endpoint.rank(),
                   .group = endpoint.group()};
  std::vector<Member> members = gather_from_all(own, request.communicator);
  if (std::ranges::count(members, own.group, &Member::group) != std::ssize(members)) return {};
  return members;
}

// `error` is that of the library's call. Its only memory of this kind is a rank's own.
int adopt_from_library(int error, const Request& request) {
  if (error != 0 || !take_over_windows()) return error;
  if (size_of(request.communicator) > 1) {
    pmi::refuse(
        "MPI_Win_allocate_shared was called for ranks that share no memory, as they began on "
        "different nodes or the job has --independent-ranks; call it on a communicator from "
        "MPI_Comm_split_type");
  }
  return adopt(0, *request.base, bounds_of(request.bytes, request.unit), request.communicator,
               request.place);
}

template <class InLibrary>
int allocate_shared(const Request& request, InLibrary in_library) {
  const std::vector<Member> members = find_members(request);
  return members.empty() ? adopt_from_library(in_library(), request)
                         : allocate_for_group(request, members);
}

// MPI_PROC_NULL stands for the first rank whose part is not empty.
template <class Unit>
int query(OwnWindow& window, int rank, Address* bytes, Unit* unit, void** base) {
  if (rank != library.null_rank && !window.has_rank(rank)) return window.fail(library.errors.rank);
  if (bytes == nullptr || unit == nullptr || base == nullptr)
    return window.fail(library.errors.argument);
  const std::span<const Region> regions = window.origin().shared_regions();
  const auto has_bytes = [](const Region& each) { return each.header->bounds.bytes > 0; };
  auto region =
      rank == library.null_rank ? std::ranges::find_if(regions, has_bytes) : regions.begin() + rank;
  if (region == regions.end()) region = regions.begin();
  *bytes = static_cast<Address>(region->header->bounds.bytes);
  *unit = static_cast<Unit>(region->header->bounds.displacement_unit);
  *base = reinterpret_cast<void*>(region->base);
  return 0;
}

}  // namespace

// With `_c`, the calls take large counts.
// NOLINTBEGIN(bugprone-macro-parentheses): Unit is a type
#define FERRY_WRAP_SHARED(suffix, Unit)                                                          \
  FERRY_WRAP(Win_allocate_shared##suffix,                                                        \
             (Address bytes, Unit unit, Handle info, Handle comm, void** base, void* place),     \
             (bytes, unit, info, comm, base, place),                                             \
             return allocate_shared((Request{bytes, unit, info, comm, base, place}),             \
                                    [&] { return next(bytes, unit, info, comm, base, place); })) \
  FERRY_WRAP_WINDOW(Win_shared_query##suffix,                                                    \
                    (Handle handle, int rank, Address* bytes, Unit* unit, void** base),          \
                    (handle, rank, bytes, unit, base),                                           \
                    window.flavor == flavor_shared ? query(window, rank, bytes, unit, base)      \
                                                   : next(handle, rank, bytes, unit, base))
// NOLINTEND(bugprone-macro-parentheses)

FERRY_WRAP_SHARED(, int)
FERRY_WRAP_SHARED(_c, Address)

}  // namespace ferry::rank::mpi::one_sided
