// The table that ranks exchange in a PMI barrier, and the lines that MPICH writes.
#include "fuzz/input.h"
#include "rank/pmi/line.h"
#include "rank/pmi/table.h"

namespace ferry::fuzz {
namespace {

using namespace rank::pmi;

void read_table(Input& input) {
  const std::string text = [&] {
    std::string letters(as_text(input.bytes(input.below(1024))));
    std::erase(letters, '\0');
    return letters;
  }();
  std::vector<Entry> entries;
  for (const std::string_view line : split(text, "\n")) {
    entries.push_back({field(line, "key"), std::string(line)});
  }
  const Table table = make_table(entries);
  if (!entries.empty()) FERRY_CHECK(find(table, entries.back().key) == entries.back().value);

  Bytes bytes = encode(table);
  FERRY_CHECK(decode_table(bytes));
  for (int wounds = 0; wounds < 8; ++wounds) {
    input.damage(bytes);
    const Result<Table> damaged = decode_table(bytes);
    if (!damaged) continue;
    for (const Entry& entry : entries_of(*damaged)) find(*damaged, entry.key);
  }
}

void read_line(Input& input) {
  const std::string line = input.rest();
  for (const char* name : {"cmd", "key", "value"}) {
    const std::string value = field(line, name);
    FERRY_CHECK(value.find(' ') == value.npos);
    FERRY_CHECK(value.empty() ||
                (' ' + line).find(fmt::format(" {}={}", name, value)) != line.npos);
  }
}

}  // namespace

void run(Input& input) {
  input.choose([&] { read_table(input); }, [&] { read_line(input); });
}

}  // namespace ferry::fuzz
