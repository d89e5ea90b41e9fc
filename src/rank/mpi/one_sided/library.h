// The little of an MPI library that one-sided calls need. libferry.so is built without any MPI's
// header, so the constants of each ABI are spelt out here.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "rank/symbols.h"
#include "rank/window/progress.h"
#include "rank/window/reduction.h"

namespace ferry::rank::mpi::one_sided {

// An int in MPICH and a pointer in Open MPI. A register holds either, but an int leaves its upper
// half undefined. Zero one before the library writes to it.
using Handle = std::uintptr_t;
using Address = std::int64_t;  // MPI_Aint, and MPI_Count too

struct Errors {
  int count = 2;
  int type = 3;
  int rank = 6;
  int group;
  int operation;
  int argument;
  int no_memory;
  int lock_type;
  int assertion;
  int sync;
  int truncate;
};

constexpr int undefined = -32766;  // MPI_UNDEFINED

enum class Abi : std::uint8_t { mpich, open_mpi, standard };

struct Library {
  Abi abi = Abi::mpich;
  bool is_open_mpi = false;
  Handle handle_mask;
  Errors errors;
  int null_rank;  // MPI_PROC_NULL
  int any_source;
  int any_tag;
  int lock_exclusive;
  int lock_shared;
  int mode_no_check;  // the other assertions are the next four bits, and MPI_MODE_NOSUCCEED is last
  int flavor_key;     // MPI_WIN_CREATE_FLAVOR
  int first_flavor = 1;
  int first_combiner;
  int order_c;
  int distribute_cyclic;
  int distribute_none;
  int default_block;
  std::array<int, 2> splits_by_node;  // for MPI_Comm_split_type
  std::array<int, 2> guided_splits;
  Handle in_place;
  Handle ignored_status;

  Handle null_type = 0;
  Handle null_group = 0;
  Handle null_info = 0;
  Handle null_communicator = 0;
  Handle world = 0;
  Handle self = 0;
  Handle byte_type = 0;
  Handle int_type = 0;  // not of Open MPI

  Handle handle(Handle raw) const { return raw & handle_mask; }
  std::size_t handle_bytes() const { return abi == Abi::mpich ? sizeof(int) : sizeof(Handle); }
  Handle load(const void* place) const;
  void store(Handle value, void* place) const;
};

// That of MPI 5, which MPICH and Intel MPI offer in a second library.
bool has_standard_abi();

// Call this before any window is used. Returns false if ferry leaves windows to the library.
bool take_over_windows();
inline Library library;

// Nothing if the operation is not predefined.
std::optional<window::Operation> operation_of(Handle operation);

// Empty if the key is not set. A long value is cut short.
std::string value_in(Handle info, const char* key);

// MPICH has no call that only makes progress. A test of a request that never ends does that.
void poll_library(window::Poll poll, Handle request);

// Windows make progress through the library, which must be able to while any window lives.
void hold_progress();
void release_progress();

// Calls PMPI_name as the program would without ferry.
#define FERRY_MPI(name, ...)                                                        \
  [](auto... arguments) {                                                           \
    static auto* const call = find_next<int(decltype(arguments)...)>("PMPI" #name); \
    return call(arguments...);                                                      \
  }(__VA_ARGS__)

}  // namespace ferry::rank::mpi::one_sided
