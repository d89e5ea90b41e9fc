#include "rank/mpi/one_sided/library.h"

#include <array>
#include <cstring>
#include <mutex>
#include <string_view>
#include <utility>

#include "rank/endpoint.h"
#include "rank/mpi/one_sided/requests.h"
#include "rank/pmi/placement.h"

namespace ferry::rank::mpi::one_sided {
namespace {

using window::Operation;

constexpr Library mpich{
    .handle_mask = 0xffff'ffff,
    .errors = {.group = 8,
               .operation = 9,
               .argument = 12,
               .no_memory = 34,
               .lock_type = 47,
               .assertion = 53,
               .sync = 50,
               .truncate = 14},
    .null_rank = -1,
    .any_source = -2,
    .any_tag = -1,
    .lock_exclusive = 234,
    .lock_shared = 235,
    .mode_no_check = 1024,
    .flavor_key = 0x6600'0007,
    .first_combiner = 1,
    .order_c = 56,
    .distribute_cyclic = 122,
    .distribute_none = 123,
    .default_block = -49767,
    .splits_by_node = {1, 1},
    .guided_splits = {2, 4},
    .in_place = ~Handle{0},
    .ignored_status = 1,
    .null_type = 0x0c00'0000,
    .null_group = 0x0800'0000,
    .null_info = 0x1c00'0000,
    .null_communicator = 0x0400'0000,
    .world = 0x4400'0000,
    .self = 0x4400'0001,
    .byte_type = 0x4c00'010d,
    .int_type = 0x4c00'0405,
};

constexpr Library open_mpi{
    .abi = Abi::open_mpi,
    .is_open_mpi = true,
    .handle_mask = ~Handle{0},
    .errors = {.group = 9,
               .operation = 10,
               .argument = 13,
               .no_memory = 39,
               .lock_type = 37,
               .assertion = 22,
               .sync = 47,
               .truncate = 15},
    .null_rank = -2,
    .any_source = -1,
    .any_tag = -1,
    .lock_exclusive = 1,
    .lock_shared = 2,
    .mode_no_check = 1,
    .flavor_key = 10,
    .first_combiner = 0,
    .order_c = 0,
    .distribute_cyclic = 1,
    .distribute_none = 2,
    .default_block = -1,
    .splits_by_node = {0, 9},
    .guided_splits = {13, 13},
    .in_place = 1,
    .ignored_status = 0,
};

constexpr Library standard{
    .abi = Abi::standard,
    .handle_mask = ~Handle{0},
    .errors = {.group = 9,
               .operation = 10,
               .argument = 13,
               .no_memory = 39,
               .lock_type = 37,
               .assertion = 22,
               .sync = 50,
               .truncate = 15},
    .null_rank = -3,
    .any_source = -1,
    .any_tag = -2,
    .lock_exclusive = 301,
    .lock_shared = 302,
    .mode_no_check = 1024,
    .flavor_key = 604,
    .first_flavor = 311,
    .first_combiner = 101,
    .order_c = 12,
    .distribute_cyclic = 18,
    .distribute_none = 16,
    .default_block = 19,
    .splits_by_node = {221, 221},
    .guided_splits = {223, 224},
    .in_place = 1,
    .ignored_status = 0,
    .null_type = 0x200,
    .null_group = 0x108,
    .null_info = 0x130,
    .null_communicator = 0x100,
    .world = 0x101,
    .self = 0x102,
    .byte_type = 0x247,
    .int_type = 0x209,
};

constexpr int last_operation = static_cast<int>(Operation::none);
std::array<Handle, last_operation + 1> operations;  // by Operation

int (*opal_progress)() = nullptr;

std::mutex idle_request_mutex;
Handle idle_request = 0;
std::size_t idle_request_users = 0;

void describe_open_mpi() {
  library = open_mpi;
  const auto from_fortran = [](const char* name, int number) {
    return find_next<Handle(int)>(name)(number);
  };
  library.null_type = from_fortran("PMPI_Type_f2c", 0);
  library.null_group = from_fortran("PMPI_Group_f2c", 0);
  library.null_info = from_fortran("PMPI_Info_f2c", 0);
  library.null_communicator = from_fortran("PMPI_Comm_f2c", 2);
  library.world = from_fortran("PMPI_Comm_f2c", 0);
  library.self = from_fortran("PMPI_Comm_f2c", 1);
  library.byte_type = from_fortran("PMPI_Type_f2c", 1);
  for (int number = 1; number <= last_operation; ++number)
    operations[number] = from_fortran("PMPI_Op_f2c", number);
  opal_progress = find_next<int()>("opal_progress");
}

void describe_mpich() {
  library = mpich;
  for (int number = 1; number <= last_operation; ++number)
    operations[number] = 0x5800'0000 + number;
  std::swap(operations[static_cast<int>(Operation::max_location)],
            operations[static_cast<int>(Operation::min_location)]);
}

void describe_standard_abi() {
  library = standard;
  // In the order of Operation: max, min, sum and product, the logical and the bitwise form of and,
  // or and xor, and then the locations, replace and none.
  operations = {0,    0x23, 0x22, 0x21, 0x24, 0x30, 0x28, 0x31,
                0x29, 0x32, 0x2a, 0x39, 0x38, 0x3c, 0x3d};
}

bool describe_library() {
  if (pmi::job_is_native()) return false;
  if (has_standard_abi()) {
    describe_standard_abi();
  } else if (find_next_symbol("ompi_mpi_comm_world") != nullptr) {
    describe_open_mpi();
  } else if (find_next_symbol("PMPIX_Grequest_start") != nullptr) {
    describe_mpich();
  } else {
    return false;
  }
  window::make_progress = [](window::Poll poll) { poll_library(poll, idle_request); };
  return true;
}

}  // namespace

Handle Library::load(const void* place) const {
  Handle value = 0;
  std::memcpy(&value, place, handle_bytes());
  return value;
}

void Library::store(Handle value, void* place) const {
  std::memcpy(place, &value, handle_bytes());
}

bool has_standard_abi() {
  int major = -1;
  int minor = -1;
  if (auto* const get = find_next<int(int*, int*)>("PMPI_Abi_get_version")) get(&major, &minor);
  return major > 0;
}

bool take_over_windows() {
  static const bool is_known = describe_library();
  return is_known;
}

std::optional<Operation> operation_of(Handle operation) {
  const auto* const found =
      std::find(operations.begin() + 1, operations.end(), library.handle(operation));
  if (found == operations.end()) return std::nullopt;
  return static_cast<Operation>(found - operations.begin());
}

std::string value_in(Handle info, const char* key) {
  if (library.handle(info) == library.null_info || library.handle(info) == 0) return "";
  std::array<char, 32> text{};
  int is_set = 0;
  FERRY_MPI(_Info_get, info, key, int{text.size() - 1}, text.data(), &is_set);
  return text.data();
}

void poll_library(window::Poll poll, Handle request) {
  if (poll == window::Poll::never_sleeps) note_test_entered();
  if (library.is_open_mpi) {
    opal_progress();
  } else {
    int has_ended = 0;
    FERRY_MPI(_Test, &request, &has_ended, library.ignored_status);
  }
  if (poll == window::Poll::never_sleeps) note_test_returned();
}

void hold_progress() {
  const std::scoped_lock lock(idle_request_mutex);
  if (!library.is_open_mpi && idle_request_users++ == 0) idle_request = start_plain_request();
}

void release_progress() {
  const std::scoped_lock lock(idle_request_mutex);
  if (library.is_open_mpi || --idle_request_users > 0) return;
  FERRY_MPI(_Grequest_complete, idle_request);
  FERRY_MPI(_Request_free, &idle_request);
}

}  // namespace ferry::rank::mpi::one_sided
