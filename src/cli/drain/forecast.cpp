#include "cli/drain/forecast.h"

#include "cli/status/inquiry.h"
#include "cli/units.h"

namespace ferry::cli {

// Local files go ahead while the ranks run. How much memory can do so shows only in a real move, so
// the stall is that of a move that sends all of it in the freeze.
void add_forecast(const Contact& contact, const Completions& completions,
                  const move::MoveOptions& options, Summary& summary) {
  for (const auto& [node, completion] : completions) {
    if (!completion || !completion->failure.empty()) return;
  }
  const auto overview = inquire(contact);
  if (!overview) return;
  for (const auto& [node, completion] : completions) {
    if (completion->planned.empty()) continue;
    const protocol::DrainEstimate& estimate = overview->nodes[node].report.drain_estimate;
    std::uint64_t memory_bytes = 0;
    for (const move::PlannedMove& planned : completion->planned)
      memory_bytes += planned.memory_bytes;
    const std::uint64_t bytes = std::max(memory_bytes, estimate.bytes);
    const auto cap = options.bytes_per_second > 0 ? options.bytes_per_second : UINT64_MAX;
    const auto rate = static_cast<double>(std::min(cap, estimate.link_bytes_per_second));
    const double stall = static_cast<double>(memory_bytes) / std::max(rate, 1.0);
    const double seconds =
        std::max(to_seconds(estimate.time), static_cast<double>(bytes) / std::max(rate, 1.0));
    const std::string& name = contact.nodes[node].name;
    summary.add_forecast(
        {{"node", name}, {"bytes", bytes}, {"seconds", seconds}, {"stall_seconds", stall}});
    summary.add_remark(fmt::format(
        "{} would send {} in about {:.1f} s, and stall the job for {} {:.1f} s", name,
        format_bytes(bytes), seconds,
        options.method == move::Method::stop_and_copy ? "about" : "up to about", stall));
  }
}

}  // namespace ferry::cli
