// What the tables of options are built from.
#pragma once

#include "cli/launch_line/launch_line.h"

namespace ferry::cli {

constexpr const char* ferry_carries_messages = "ferry carries the job's messages itself";
constexpr const char* ferry_starts_ranks = "ferry's agents start the ranks";

// One that ferry obeys anyway.
Result<> accept(const Given& given);

Handler ignore(const char* reason);
Handler refuse(const char* advice);  // which says what to write

// As one of ferry's own options.
Handler rename_to(const char* own_name);

// For a change that cannot fail.
template <class Change>
Handler set(Change change) {
  return [change](const Given& given) -> Result<> {
    change(given.line, given.value);
    return {};
  };
}

Result<std::uint32_t> parse_count(std::string_view text);  // 1 or more
std::string lower_case(std::string text);

// Whether an earlier option of the same part counts in place of this one.
bool is_overruled(const Given& given, bool is_repeated);

Result<> set_ranks(const Given& given);
Result<> set_ranks_per_node(const Given& given);
Result<> set_units_per_rank(const Given& given);
Result<> set_host_file(const Given& given);
Result<> add_hosts(const Given& given);
Result<> set_working_directory(const Given& given);
Result<> allow_oversubscription(const Given& given);
Result<> show_map(const Given& given);
Handler label_lines(protocol::LineLabel label);

// Each replaces what an earlier option has said of binding.
void bind_to(BindingOptions& binding, std::optional<CpuLevel> level);  // nothing for none
Result<> bind_to_lists(BindingOptions& binding, std::vector<protocol::CpuList> lists);

}  // namespace ferry::cli
