// What Open MPI 5 asks of a transport, a "BTL". Its packages do not have the internal headers, so
// the structs are spelt out here, as far as ferry uses them.
#pragma once

#include <sys/uio.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace ferry::rank::mpi::open_mpi_5 {

constexpr int success = 0;
constexpr int sent_at_once = 1;  // and no callback will come
constexpr int busy = -4;

// Open MPI never dereferences this pointer, so it can hold a number.
enum class Peer : std::uintptr_t { unreachable };

struct Module;
struct Convertor;
struct Communicator;

struct Class {
  std::array<void*, 7> unused;
  std::size_t instance_bytes;
};

using ListItem = std::array<void*, 5>;

struct Process {
  ListItem unused;
  std::uint32_t job;
  std::uint32_t rank;
};

struct Segment {
  std::byte* address;
  std::uint64_t bytes;
};

struct Descriptor {
  static constexpr std::uint32_t transport_frees = 0x2;
  static constexpr std::uint32_t always_call_back = 0x4;

  ListItem unused{};
  std::array<void*, 2> unused_by_pool{};
  Segment* segments = nullptr;
  std::size_t segment_count = 1;
  void (*call_back)(Module*, Peer, Descriptor*, int status) = nullptr;
  std::array<void*, 2> callers_own{};
  std::uint32_t flags = 0;
  std::uint8_t order = 255;  // none
};

struct Arrival {
  Peer peer;
  const Segment* segments;
  std::size_t segment_count;
  std::uint8_t kind;
  void* handlers_own;
};

struct Handler {
  void (*handle)(Module*, const Arrival*);
  void* own;
};

using ReadCallback = void(Module*, Peer, void* address, void* key, void* context, void* data,
                          int status);

template <std::size_t name_bytes>
struct Versioned {
  std::array<char, name_bytes> name;
  std::array<int, 3> version;
};

// What every kind of component begins with.
struct ComponentHeader {
  std::array<int, 3> version{2, 1, 0};
  Versioned<16> project{{"opal"}, {5, 0, 0}};
  Versioned<32> framework{};
  Versioned<64> component{};
  std::array<void*, 4> optional_calls{};
  std::array<std::uint32_t, 17> flags_and_reserve{};
};

struct Component {
  ComponentHeader header;
  Module** (*start)(int* module_count, bool progress_thread, bool threads) = nullptr;
  int (*progress)() = nullptr;
};

// Gives ob1 the memory for its unexpected messages.
struct Allocator {
  void* (*allocate)(Allocator*, std::size_t bytes, std::size_t alignment) = nullptr;
  void* reallocate = nullptr;
  void (*release)(Allocator*, void* memory) = nullptr;
  int (*compact)(Allocator*) = nullptr;
  int (*finalize)(Allocator*) = nullptr;
  void* context = nullptr;
};

struct AllocatorComponent {
  ComponentHeader header;
  Allocator* (*start)(bool threads, void* get_segment, void* free_segment, void* context) = nullptr;
};

// A window's calls. Only the first and the fourth get past ferry's wrappers.
struct WindowModule {
  int (*query_shared)(void* window, int rank, std::size_t* bytes) = nullptr;
  std::array<void*, 2> unused{};
  int (*free)() = nullptr;
};

struct Window;

// What a window ends with.
struct WindowEnd {
  const WindowModule* module;
  void* unused;
};
constexpr std::size_t window_bytes_of_5 = 288;
constexpr std::size_t window_bytes_of_6 = 232;

struct WindowComponent {
  ComponentHeader header;
  int (*start)() = nullptr;
  // Negative if it cannot make that window.
  int (*priority)(Window*, void** base, std::size_t bytes, int unit, Communicator*, void* info,
                  int flavor) = nullptr;
  int (*make)(Window*, void** base, std::size_t bytes, int unit, Communicator*, void* info,
              int flavor, int* model) = nullptr;
  int (*finalize)() = nullptr;
};

struct Module {
  static constexpr std::uint32_t can_send = 0x1;
  static constexpr std::uint32_t can_read = 0x4;

  Component* component = nullptr;
  std::size_t eager_bytes_max = 0;
  std::size_t rendezvous_first_bytes = 0;
  std::size_t fragment_bytes_max = 0;
  std::array<std::size_t, 3> write_pipeline_bytes{};
  std::uint32_t exclusivity = 0;
  std::uint32_t latency = 1;
  std::uint32_t bandwidth = 1;
  std::uint32_t flags = 0;
  std::uint32_t atomic_flags = 0;
  std::size_t key_bytes = 0;
  std::size_t read_bytes_max = 0;
  std::size_t read_alignment = 1;
  std::array<std::size_t, 4> write_and_registration_limits{};

  int (*add_peers)(Module*, std::size_t count, Process**, Peer*, void* reachable) = nullptr;
  int (*remove_peers)(Module*, std::size_t count, Process**, Peer*) = nullptr;
  void* add_handler = nullptr;
  int (*finalize)(Module*) = nullptr;
  Descriptor* (*allocate)(Module*, Peer, std::uint8_t order, std::size_t bytes,
                          std::uint32_t flags) = nullptr;
  int (*release)(Module*, Descriptor*) = nullptr;
  Descriptor* (*pack)(Module*, Peer, Convertor*, std::uint8_t order, std::size_t header_bytes,
                      std::size_t* bytes, std::uint32_t flags) = nullptr;
  int (*send)(Module*, Peer, Descriptor*, std::uint8_t kind) = nullptr;
  int (*send_now)(Module*, Peer, Convertor*, void* header, std::size_t header_bytes,
                  std::size_t bytes, std::uint8_t order, std::uint32_t flags, std::uint8_t kind,
                  Descriptor** instead) = nullptr;
  void* write = nullptr;
  int (*read)(Module*, Peer, void* address, std::uint64_t remote_address, void* key,
              void* remote_key, std::size_t bytes, int flags, int order, ReadCallback*,
              void* context, void* data) = nullptr;
  void (*dump)(Module*, Peer, int verbosity) = nullptr;
  // The offsets of these fields depend on how Open MPI was configured.
  std::array<void*, 64> optional_calls_and_reserve{};
};

struct Framework {
  std::array<void*, 7> unused;
  void** built_in_components;  // null ends the list; from 6 on, each leads to a pointer to a header
};

// On a communicator from a session, the first fragments for a peer have this kind and this header.
constexpr std::uint8_t named_kind = 0x4a;
struct NamingHeader {
  std::uint64_t unused;
  std::array<std::uint64_t, 2> name;  // the communicator's extended context id
  std::uint64_t unused_by_ferry;
};

// The calls of the chosen PML, which is ob1.
struct Matcher {
  std::array<void*, 4> unused;
  int (*add_communicator)(Communicator*);
  int (*remove_communicator)(Communicator*);
  std::array<void*, 5> unused_by_ferry;
  // Its place in release 6 has not been checked.
  int (*begin_send)(const void* buffer, std::size_t count, void* type, int peer, int tag, int mode,
                    Communicator*, void** request);
};

// The library's own symbols.
struct Library {
  Handler* handlers = nullptr;  // by kind
  int (*pack)(Convertor*, iovec* pieces, std::uint32_t* count, std::size_t* bytes) = nullptr;
  int (*set_bit)(void* bitmap, int index) = nullptr;
  Matcher* matcher = nullptr;
  void* communicators = nullptr;  // a hash table, by name
  int (*look_up)(void* table, const void* key, std::size_t key_bytes, Communicator**) = nullptr;
};

}  // namespace ferry::rank::mpi::open_mpi_5
