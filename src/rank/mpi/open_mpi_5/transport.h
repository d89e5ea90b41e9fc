// Carries Open MPI 5's fragments, and its reads of large messages, over the endpoint. Open MPI's
// ob1 still does the matching.
#pragma once

#include <atomic>

#include "rank/endpoint.h"
#include "rank/heap.h"
#include "rank/mpi/open_mpi_5/early_fragments.h"
#include "rank/mpi/open_mpi_5/interface.h"
#include "rank/mutex.h"

namespace ferry::rank::mpi::open_mpi_5 {

inline Peer peer_of(Rank rank) {
  return Peer{rank + 1};
}

class Transport : public Module {
 public:
  // The largest message that the channels send without a rendezvous.
  static constexpr std::size_t fragment_bytes = 256 * kibibyte;

  struct Read {
    ReadCallback* call_back;
    void* context;
    void* data;
  };

  explicit Transport(const Library& library);

  Descriptor* new_fragment(std::size_t bytes, std::uint32_t flags);
  void delete_fragment(Descriptor* descriptor);

  // Leaves room for the header, and says how many bytes it took.
  Descriptor* packed(Convertor* source, std::size_t header_bytes, std::size_t& bytes,
                     std::uint32_t flags);

  // Returns false, and packs nothing, if too many sends that were reported as done are still in
  // flight.
  bool try_send_now(Peer peer, ByteView header, Convertor* source, std::size_t bytes,
                    std::uint8_t kind);
  int send_fragment(Peer peer, Descriptor* descriptor, std::uint8_t kind);

  void begin_read(Peer peer, std::uint64_t remote_address, MutableByteView buffer,
                  const Read& pending);
  int progress();

  bool has_room() const { return unawaited_bytes_ < unawaited_bytes_max; }

  EarlyFragments& early_fragments() { return early_fragments_; }

 private:
  struct Fragment;
  struct OpenRead;
  static constexpr std::size_t unawaited_bytes_max = 8 * mebibyte;

  void* allocate_memory(std::size_t bytes);
  void free_memory(void* memory, std::size_t bytes);
  std::size_t pack_into(MutableByteView room, Convertor* source) const;
  void send_unawaited(Peer peer, Descriptor* descriptor, std::uint8_t kind);
  void receive_into(std::byte* buffer);
  void post(Fragment& fragment, Peer peer, std::uint8_t kind);
  void end_send(Fragment& fragment);
  void hand_over(const Completion& completion);
  void call_handler(Rank sender, std::uint8_t kind, MutableByteView fragment);
  int hand_over_due();

  const Library library_;
  EarlyFragments early_fragments_{library_};
  Endpoint& endpoint_ = Endpoint::instance();
  Mutex mutex_;  // for the heap
  Heap heap_;
  // Posted again later, so that an answer is sent first.
  std::atomic<std::byte*> emptied_buffer_ = nullptr;
  std::atomic<std::size_t> unawaited_bytes_ = 0;
  std::atomic<std::uint64_t> reads_begun_ = 0;
};

}  // namespace ferry::rank::mpi::open_mpi_5
