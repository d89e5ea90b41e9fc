#include "cli/moves/progress_line.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include "base/hostlist.h"
#include "base/log.h"
#include "cli/units.h"

namespace ferry::cli {

constexpr std::size_t bar_width = 20;

std::string describe(const ProgressByNode& progress) {
  std::map<protocol::MovePhase, std::vector<Rank>> ranks;
  std::uint64_t sent = 0;
  std::uint64_t total = 0;
  std::string waiting_for;
  for (const auto& [node, report] : progress) {
    if (waiting_for.empty()) waiting_for = report.waiting_for;
    for (const protocol::move::RankProgress& rank : report.moves) {
      ranks[rank.phase].push_back(rank.rank);
      sent += rank.bytes_sent;
      total += std::max(rank.bytes_sent, rank.memory_bytes);
    }
  }
  if (ranks.empty()) return waiting_for.empty() ? "" : "waiting for " + waiting_for;
  const std::uint64_t percent = total == 0 ? 0 : 100 * sent / total;
  std::string text =
      fmt::format("[{:<{}}] {}%  {} of {}", std::string(percent * bar_width / 100, '#'), bar_width,
                  percent, format_bytes(sent), format_bytes(total));
  for (const auto& [phase, numbers] : ranks) {
    text += fmt::format("  {}: {}", name_of(phase), compress_ranges(numbers));
  }
  return text;
}

void ProgressLine::show(NodeId source, protocol::move::Progress progress) {
  if (progress.waiting_for == protocol::move::borrowed_machine &&
      !std::exchange(has_told_of_borrowing_, true)) {
    draw("");
    say("the job has no room for the ranks, so the drain waits for a borrowed machine");
  }
  progress_[source] = std::move(progress);
  draw(describe(progress_));
}

void ProgressLine::draw(std::string text) {
  winsize window{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &window) != 0 || (text.empty() && !drawn_)) return;
  if (window.ws_col > 0 && text.size() >= window.ws_col) text.resize(window.ws_col - 1);
  fmt::print(stderr, "\r{}\x1b[K", text);
  drawn_ = !text.empty();
}

}  // namespace ferry::cli
