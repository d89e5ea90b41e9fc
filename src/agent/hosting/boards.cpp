#include "agent/hosting/boards.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/log.h"
#include "base/random.h"
#include "base/timeouts/rank.h"
#include "base/transient.h"

namespace ferry::agent {
namespace {

// Each holds a descriptor.
constexpr std::size_t open_boards_max = 128;

Fd make_memory(std::uint64_t bytes) {
  Fd memory(memfd_create(transient_memfd_name, MFD_CLOEXEC));
  return ftruncate(memory.get(), static_cast<off_t>(bytes)) == 0 ? std::move(memory) : Fd();
}

}  // namespace

// A rank that has been told to flush gives up its question by itself.
void Boards::give_seat(Rank rank, const protocol::AskForSeat& question) {
  if (ranks_.awaits_resume(rank)) return;
  if (with_free_seats_.size() == open_boards_max) with_free_seats_.erase(with_free_seats_.begin());
  Board& board = with_free_seats_[question.roster];
  if (!board.memory) {
    const auto seats = static_cast<std::uint32_t>(
        std::min<std::size_t>(question.seats_max, ranks_.reports().size()));
    board = {make_memory(question.common_bytes + seats * question.seat_bytes),
             {question.roster, random_number() | 1, 0, seats}};
  }
  std::vector<Fd> descriptors;
  if (Fd copy{fcntl(board.memory.get(), F_DUPFD_CLOEXEC, 0)}) {
    descriptors.push_back(std::move(copy));
  } else {
    log_debug("rank {}: no board for its collectives, for lack of descriptors or of ulimit -f",
              rank);
  }
  ranks_.tell(rank, board.next_answer, std::move(descriptors));
  if (++board.next_answer.seat >= board.next_answer.seat_count)
    with_free_seats_.erase(question.roster);
  forgetting_.after(timeouts::seat_answer, [this] { with_free_seats_.clear(); });
}

}  // namespace ferry::agent
