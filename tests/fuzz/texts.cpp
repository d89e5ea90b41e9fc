// What people and files tell ferry: lists of hosts and ranks, host files, addresses, contact files.
#include "agent/contact.h"
#include "base/hostlist.h"
#include "cli/launch/hosts.h"
#include "cli/units.h"
#include "fuzz/input.h"
#include "net/socket.h"

namespace ferry::fuzz {
namespace {

// A few digits in brackets can stand for a million names, and then the fuzzer would try little
// else.
bool is_vast(std::string_view text) {
  std::size_t digits = 0;
  bool in_range = false;
  for (const char letter : text) {
    const bool is_digit = letter >= '0' && letter <= '9';
    in_range = letter == '-' || (in_range && is_digit);
    digits += (in_range && is_digit) || letter == '[';
  }
  return digits > 4;
}

void read_lists(const std::string& text) {
  if (const auto names = expand_hostlist(text)) {
    FERRY_CHECK(expand_hostlist(compress_hostlist(*names)) == *names);
  }
  if (const auto numbers = expand_ranges(text))
    FERRY_CHECK(expand_ranges(compress_ranges(*numbers)));
}

// These reach ssh's command line.
void check_names(const Result<std::vector<cli::Host>>& hosts) {
  for (const cli::Host& host : hosts.value_or(std::vector<cli::Host>())) {
    for (const std::string& word : {host.name, host.user, host.address.host}) {
      FERRY_CHECK(!word.starts_with('-') && word.find_first_of(" '\"$;`\n") == word.npos);
    }
  }
}

void read_hosts(const std::string& text) {
  if (is_vast(text)) return;
  read_lists(text);
  for (const cli::Ports ports : {cli::Ports::none, cli::Ports::allowed}) {
    check_names(cli::parse_host_list(text, ports));
    check_names(cli::parse_host_file(text, ports));
  }
}

void read_words(const std::string& text) {
  (void)net::parse_address(text);
  (void)net::Key::from_hex(text);
  (void)cli::parse_bandwidth(text);
}

// A whole file, with any text in the place of one value or of a few bytes.
void read_contact(Input& input) {
  std::array<std::string, 7> values{
      R"("job")", R"("1f")", '"' + net::Key().to_hex() + '"', R"("n0")", R"("host")", "7600", "4"};
  values[input.below(values.size())] = as_text(input.bytes(input.below(80)));
  const std::string text = fmt::format(
      R"({{"job":{},"id":{},"ticket":{},"nodes":[{{"name":{},"host":{},"port":{},"slots":{}}}]}})",
      values[0], values[1], values[2], values[3], values[4], values[5], values[6]);
  Bytes bytes(as_bytes(text).begin(), as_bytes(text).end());
  input.damage(bytes);
  (void)agent::parse_contact(as_text(bytes));
}

}  // namespace

void run(Input& input) {
  input.choose([&] { read_hosts(input.rest()); }, [&] { read_words(input.rest()); },
               [&] { read_contact(input); });
}

}  // namespace ferry::fuzz
