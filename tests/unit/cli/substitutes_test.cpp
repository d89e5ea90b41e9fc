#include "cli/launch/substitutes.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace ferry::cli {
namespace {

using testing::HasSubstr;

class Substitutes : public testing::Test {
 protected:
  // The hosts with their slots, and the number of spares.
  std::string fill(std::string_view list, std::size_t spares, const NodeNames& gone,
                   const NodeNames& excluded = {}) {
    std::vector<Host> hosts = parse_host_list(list, Ports::none).value();
    vacancies_ = fill_vacancies(hosts, spares, places_, gone, excluded);
    std::string text;
    for (const Host& host : hosts)
      text += host.slots ? fmt::format("{}:{} ", host.name, *host.slots) : host.name + " ";
    return text + std::to_string(spares);
  }

  Places places_{.first_nodes = {"a", "b", "c"}};
  std::vector<Vacancy> vacancies_;
};

TEST_F(Substitutes, AnHeirGetsTheSlotsOfThePlace) {
  places_.heirs = {{"b", "e"}};
  EXPECT_EQ(fill("a:4,b:2,c:4,d:4,e:8", 2, {"b"}), "a:4 e:2 c:4 d:4 1");
  EXPECT_EQ(vacancies_.at(0).slots, 8U);
  EXPECT_EQ(vacancies_.at(0).trouble, "");
}

TEST_F(Substitutes, AnHeirsHeirTakesThePlaceThoughTheLineDoesNotNameIt) {
  places_.heirs = {{"b", "d"}, {"d", "e"}};
  EXPECT_EQ(fill("b,c", 0, {"b", "d"}), "e c 0");
}

TEST_F(Substitutes, AnExcludedHeirStaysOut) {
  places_.heirs = {{"b", "d"}};
  EXPECT_EQ(fill("a,b,c", 0, {"b"}, {"d"}), "a c 0");
  EXPECT_THAT(vacancies_.at(0).trouble, HasSubstr("no spare is left"));
}

TEST_F(Substitutes, AnHeirWithAPlaceOfItsOwnKeepsThat) {
  places_.heirs = {{"b", "c"}};
  EXPECT_EQ(fill("a,b,c,d", 1, {"b"}), "a d c 0");
  EXPECT_THAT(vacancies_.at(0).trouble, HasSubstr("on c; d takes its place without them"));
}

TEST_F(Substitutes, AStepOnAllNodesDoesNotGiveTheSpareAPlace) {
  places_ = {.first_nodes = {"a", "b", "c", "d"}, .spares = {"d"}, .heirs = {{"b", "d"}}};
  EXPECT_EQ(fill("a,b,c,d", 0, {"b"}), "a d c 0");
}

TEST_F(Substitutes, AnUnusedNodeServesALineWithoutSpares) {
  EXPECT_EQ(fill("a,b,c,d", 0, {"b"}), "a d c 0");
}

TEST_F(Substitutes, ASpareThatIsAnHeirIsTakenLast) {
  places_.heirs = {{"z", "d"}};
  EXPECT_EQ(fill("a,b,c,d,e", 2, {"b", "z"}), "a e c d 1");
}

}  // namespace
}  // namespace ferry::cli
