#include "rank/mpi/open_mpi_5/transport.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "rank/device_memory.h"
#include "rank/mpi/open_mpi_5/reads.h"
#include "rank/mpi/open_mpi_5/sends_ahead.h"
#include "rank/mpi/open_mpi_5/unexpected.h"

namespace ferry::rank::mpi::open_mpi_5 {
namespace {

constexpr std::uint64_t fragment_tag = 0;

// If all buffers are full, a fragment is copied once more. But a small number of buffers stays in
// the cache.
constexpr std::size_t receive_buffers = 8;

Rank rank_of(Peer peer) {
  return static_cast<Rank>(peer) - 1;
}

}  // namespace

// The fragment's bytes follow this struct in memory.
struct alignas(16) Transport::Fragment : Descriptor {
  Segment segment{};
  std::size_t memory_bytes = 0;
  Peer peer = Peer::unreachable;
  bool is_awaited = true;

  ByteView contents() const { return {segment.address, segment.bytes}; }
};

// Frees itself once the question has gone and the answer has come.
struct Transport::OpenRead final : Listener {
  OpenRead(Transport& own_transport, const Question& own_question, const Read& own_read)
      : transport(own_transport), question(own_question), read(own_read) {}

  void handle(const Completion& completion) override {
    if (completion.kind == Completion::Kind::received) {
      if (on_device != nullptr) {
        copy_with_cuda(on_device, completion.buffer.data(), question.bytes);
        transport.free_memory(completion.buffer.data(), question.bytes);
      }
      read.call_back(&transport, peer_of(completion.label.peer),
                     on_device != nullptr ? on_device : completion.buffer.data(), nullptr,
                     read.context, read.data, success);
    }
    if (--open_messages == 0) transport.free_memory(this, sizeof *this);
  }

  Transport& transport;
  const Question question;
  const Read read;
  std::byte* on_device = nullptr;  // where the bytes belong, if they arrive in a copy
  std::atomic<int> open_messages = 2;
};

Transport::Transport(const Library& library) : library_(library) {
  answer_reads();
  for (std::size_t count = 0; count < receive_buffers; ++count) {
    receive_into(static_cast<std::byte*>(allocate_memory(fragment_bytes)));
  }
}

void Transport::receive_into(std::byte* buffer) {
  if (buffer == nullptr) return;
  endpoint_.receive(Lane::tagged, {.tag = fragment_tag}, {buffer, fragment_bytes}, this);
}

void* Transport::allocate_memory(std::size_t bytes) {
  const Lock lock(mutex_);
  return heap_.allocate(bytes);
}

void Transport::free_memory(void* memory, std::size_t bytes) {
  const Lock lock(mutex_);
  heap_.deallocate(memory, bytes);
}

Descriptor* Transport::new_fragment(std::size_t bytes, std::uint32_t descriptor_flags) {
  FERRY_CHECK(bytes <= fragment_bytes);
  auto* const fragment = new (allocate_memory(sizeof(Fragment) + bytes)) Fragment;
  fragment->memory_bytes = sizeof(Fragment) + bytes;
  fragment->segment = {reinterpret_cast<std::byte*>(fragment + 1), bytes};
  fragment->segments = &fragment->segment;
  fragment->flags = descriptor_flags;
  return fragment;
}

void Transport::delete_fragment(Descriptor* descriptor) {
  free_memory(descriptor, static_cast<Fragment*>(descriptor)->memory_bytes);
}

std::size_t Transport::pack_into(MutableByteView room, Convertor* source) const {
  iovec piece{room.data(), room.size()};
  std::uint32_t pieces = 1;
  std::size_t bytes = room.size();
  if (bytes > 0) FERRY_CHECK(library_.pack(source, &piece, &pieces, &bytes) >= 0);
  return bytes;
}

Descriptor* Transport::packed(Convertor* source, std::size_t header_bytes, std::size_t& bytes,
                              std::uint32_t descriptor_flags) {
  bytes = std::min(bytes, fragment_bytes - header_bytes);
  Descriptor* const descriptor = new_fragment(header_bytes + bytes, descriptor_flags);
  bytes = pack_into({descriptor->segments->address + header_bytes, bytes}, source);
  descriptor->segments->bytes = header_bytes + bytes;
  return descriptor;
}

void Transport::post(Fragment& fragment, Peer peer, std::uint8_t kind) {
  fragment.peer = peer;
  last_receiver = rank_of(peer);
  endpoint_.send(Lane::tagged, {rank_of(peer), fragment_tag, kind}, fragment.contents(), &fragment);
}

void Transport::send_unawaited(Peer peer, Descriptor* descriptor, std::uint8_t kind) {
  auto& fragment = *static_cast<Fragment*>(descriptor);
  fragment.is_awaited = false;
  unawaited_bytes_ += fragment.memory_bytes;
  post(fragment, peer, kind);
}

bool Transport::try_send_now(Peer peer, ByteView header, Convertor* source, std::size_t bytes,
                             std::uint8_t kind) {
  if (!has_room()) return false;
  std::array<std::byte, Endpoint::inject_bytes_max> small;
  if (header.size() + bytes <= small.size()) {
    copy_bytes(header, small.data());
    FERRY_CHECK(pack_into({small.data() + header.size(), bytes}, source) == bytes);
    header = {small.data(), header.size() + std::exchange(bytes, 0)};
    if (endpoint_.try_inject(Lane::tagged, {rank_of(peer), fragment_tag, kind}, header))
      return true;
  }
  const std::size_t whole_bytes = bytes;
  Descriptor* const descriptor = packed(source, header.size(), bytes, Descriptor::transport_frees);
  FERRY_CHECK(bytes == whole_bytes);
  copy_bytes(header, descriptor->segments->address);
  send_unawaited(peer, descriptor, kind);
  return true;
}

int Transport::send_fragment(Peer peer, Descriptor* descriptor, std::uint8_t kind) {
  const std::uint32_t wishes =
      descriptor->flags & (Descriptor::transport_frees | Descriptor::always_call_back);
  if (wishes == Descriptor::transport_frees && has_room()) {
    send_unawaited(peer, descriptor, kind);
    return sent_at_once;
  }
  post(*static_cast<Fragment*>(descriptor), peer, kind);
  return success;
}

void Transport::end_send(Fragment& fragment) {
  // The callback may free a fragment that is not ours.
  const bool is_ours = (fragment.flags & Descriptor::transport_frees) != 0;
  if (!fragment.is_awaited) {
    unawaited_bytes_ -= fragment.memory_bytes;
  } else if (fragment.call_back != nullptr) {
    fragment.call_back(this, fragment.peer, &fragment, success);
  }
  if (is_ours) delete_fragment(&fragment);
}

void Transport::begin_read(Peer peer, std::uint64_t remote_address, MutableByteView buffer,
                           const Read& pending) {
  auto* const open = new (allocate_memory(sizeof(OpenRead)))
      OpenRead(*this, {remote_address, buffer.size(), question_tag + ++reads_begun_}, pending);
  if (is_on_device(buffer.data())) {
    open->on_device = buffer.data();
    buffer = {static_cast<std::byte*>(allocate_memory(buffer.size())), buffer.size()};
  }
  Listener* const context = open;
  endpoint_.receive(Lane::window, {rank_of(peer), open->question.answer_tag}, buffer, context);
  endpoint_.send(Lane::window, {rank_of(peer), question_tag},
                 std::as_bytes(std::span(&open->question, 1)), context);
}

void Transport::call_handler(Rank sender, std::uint8_t kind, MutableByteView fragment) {
  const Handler& handler = library_.handlers[kind];
  const Segment segment{fragment.data(), fragment.size()};
  const Arrival arrival{peer_of(sender), &segment, 1, kind, handler.own};
  const Rank outer_sender = std::exchange(current_sender, sender);
  handler.handle(this, &arrival);
  current_sender = outer_sender;
}

void Transport::hand_over(const Completion& completion) {
  const auto kind = static_cast<std::uint8_t>(completion.label.data);
  const Rank sender = completion.label.peer;
  const MutableByteView fragment(completion.buffer.data(), completion.message_bytes);
  if (kind != named_kind || !early_fragments_.keep_if_early(sender, fragment))
    call_handler(sender, kind, fragment);
  receive_into(emptied_buffer_.exchange(completion.buffer.data()));
}

int Transport::hand_over_due() {
  for (EarlyFragments::Fragment& fragment : early_fragments_.take_due())
    call_handler(fragment.sender, named_kind, fragment.bytes);
  return 1;
}

// Takes one completion at a time, because a handler may wait for the next one.
int Transport::progress() {
  if (emptied_buffer_ != nullptr) receive_into(emptied_buffer_.exchange(nullptr));
  if (early_fragments_.has_due()) return hand_over_due();
  Completion completion;
  if (endpoint_.poll(Lane::tagged, {&completion, 1}) == 0) return 0;
  if (completion.context == this) {
    hand_over(completion);
  } else if (completion.context != nullptr) {
    end_send(*static_cast<Fragment*>(completion.context));
  }
  return 1;
}

}  // namespace ferry::rank::mpi::open_mpi_5
