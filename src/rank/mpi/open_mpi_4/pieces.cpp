#include "rank/mpi/open_mpi_4/pieces.h"

#include <deque>
#include <mutex>
#include <optional>
#include <set>

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

// One travels while the other is packed or unpacked.
constexpr std::size_t buffers = 2;

// The peers and tags of the pieces that are being sent. Two messages must not share them.
std::mutex tags_mutex;
auto& tags_in_use = *new std::set<std::pair<Rank, std::uint64_t>>;

std::uint64_t tag_of_pieces(std::uint64_t head_tag) {
  return std::uint64_t{pieces_context} << context_shift | (head_tag & receipt_number_bits);
}

// Part 0 is the head. Deletes itself at its end.
class Pieces {
 public:
  Pieces(const Label& label, std::size_t head_bytes, const Data& data,
         Convertor::Direction direction, std::function<void()> on_end)
      : label_(label),
        head_bytes_(head_bytes),
        data_(data),
        sends_(direction == Convertor::Direction::pack),
        on_end_(std::move(on_end)) {
    if (!data.contiguous()) convertor_.emplace(data, direction);
  }

  void begin_sending() {
    const std::scoped_lock lock(mutex_);
    post_more();
  }

  void begin_receiving(ByteView head) {
    const std::scoped_lock lock(mutex_);
    if (convertor_) convertor_->unpack(head.first(bytes_of(0)));
    posted_ = 1;
    post_more();
  }

 private:
  struct Part final : Listener {
    explicit Part(Pieces& own_pieces) : pieces(own_pieces) {}
    void handle(const Completion& /*completion*/) override { pieces.end(*this); }

    Pieces& pieces;
    MutableByteView bytes;
    std::unique_ptr<std::byte[]> buffer;
    bool has_ended = false;
  };

  // A receiver's data may end before the message does.
  std::size_t offset_of(std::size_t part) const {
    return std::min(data_.bytes(), part == 0 ? 0 : head_bytes_ + (part - 1) * piece_bytes(label_));
  }
  std::size_t bytes_of(std::size_t part) const { return offset_of(part + 1) - offset_of(part); }

  void post_more() {
    while (posted_ <= pieces_after(label_) && (!convertor_ || under_way_.size() < buffers))
      post(under_way_.emplace_back(*this), posted_++);
  }

  void post(Part& part, std::size_t number) {
    if (convertor_) {
      part.buffer = spare_ ? std::move(spare_)
                           : std::make_unique_for_overwrite<std::byte[]>(piece_bytes(label_));
      part.bytes = {part.buffer.get(), bytes_of(number)};
    } else {
      part.bytes = data_.in_place().subspan(offset_of(number), bytes_of(number));
    }
    const Label label = number == 0 ? label_ : Label{label_.peer, tag_of_pieces(label_.tag)};
    Listener* const context = &part;
    if (!sends_) return messenger->receive({label.peer, label.tag}, part.bytes, context);
    if (convertor_) convertor_->pack(part.bytes);
    messenger->send(label, part.bytes, context);
  }

  // Threads may report parts out of order.
  void end(Part& part) {
    std::unique_lock lock(mutex_);
    part.has_ended = true;
    while (!under_way_.empty() && under_way_.front().has_ended) {
      if (convertor_ && !sends_) convertor_->unpack(under_way_.front().bytes);
      spare_ = std::move(under_way_.front().buffer);
      under_way_.pop_front();
      post_more();
    }
    if (!under_way_.empty()) return;
    if (convertor_ && !sends_) convertor_->finish_unpacking();
    lock.unlock();
    if (sends_) {
      const std::scoped_lock tags_lock(tags_mutex);
      tags_in_use.erase({label_.peer, tag_of_pieces(label_.tag)});
    }
    const std::function<void()> on_end = std::move(on_end_);
    delete this;
    on_end();
  }

  const Label label_;
  const std::size_t head_bytes_;
  const Data data_;
  const bool sends_;
  std::function<void()> on_end_;

  std::mutex mutex_;
  std::optional<Convertor> convertor_;  // unless the data is contiguous
  std::deque<Part> under_way_;          // in order; at most `buffers` if there is a convertor
  std::unique_ptr<std::byte[]> spare_;
  std::size_t posted_ = 0;
};

}  // namespace

bool plan_pieces(Label& label, std::size_t bytes) {
  const std::size_t small_pieces = (bytes - 1) / small_piece_bytes;
  const std::size_t large_pieces = (bytes - 1) / large_piece_bytes;
  if (large_pieces > large_pieces_max) return false;
  const std::size_t pieces =
      small_pieces <= small_pieces_max ? small_pieces : small_pieces_max + large_pieces;
  const std::scoped_lock lock(tags_mutex);
  for (std::uint64_t tries = 0; tries < receipt_numbers; ++tries) {
    const std::uint64_t number = next_receipt_number();
    if (!tags_in_use.emplace(label.peer, tag_of_pieces(number)).second) continue;
    label.tag |= number;
    label.data |= pieces << pieces_shift;
    return true;
  }
  return false;
}

void send_in_pieces(const Label& label, const Data& data, std::function<void()> on_end) {
  const std::size_t head_bytes = data.bytes() - pieces_after(label) * piece_bytes(label);
  (new Pieces(label, head_bytes, data, Convertor::Direction::pack, std::move(on_end)))
      ->begin_sending();
}

void receive_pieces(const Completion& head, const Data& data, std::function<void()> on_end) {
  (new Pieces(head.label, head.message_bytes, data, Convertor::Direction::unpack,
              std::move(on_end)))
      ->begin_receiving(head.buffer);
}

void discard_pieces(const Label& label) {
  for (std::size_t piece = 0; piece < pieces_after(label); ++piece)
    messenger->receive({label.peer, tag_of_pieces(label.tag)}, {}, nullptr);
}

}  // namespace ferry::rank::mpi::open_mpi_4
