// The ROS 2 side of a robot on Fast DDS, confined to loopback. It publishes the latched zone
// "zone-0", commands of 1.2 m/s and, while NEIGHBOUR_FILE exists, that file's first line. In each
// cycle it prints the last value of each of the adapter's outputs as one JSON line.
// Usage: fastdds_node DOMAIN_ID Twist|TwistStamped NEIGHBOUR_FILE
#include <fastdds/rtps/transport/UDPv4TransportDescriptor.h>

#include <fastdds/dds/domain/DomainParticipant.hpp>
#include <fastdds/dds/domain/DomainParticipantFactory.hpp>
#include <fastdds/dds/publisher/DataWriter.hpp>
#include <fastdds/dds/publisher/Publisher.hpp>
#include <fastdds/dds/subscriber/DataReader.hpp>
#include <fastdds/dds/subscriber/SampleInfo.hpp>
#include <fastdds/dds/subscriber/Subscriber.hpp>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <thread>

#include "messagesPubSubTypes.h"

using namespace eprosima::fastdds::dds;
using namespace diagnostic_msgs::msg::dds_;
using namespace geometry_msgs::msg::dds_;
using namespace nav2_msgs::msg::dds_;
using namespace std_msgs::msg::dds_;

template <typename Type>
Topic *create_topic(DomainParticipant *participant, const std::string &name) {
  TypeSupport type(new Type());
  type.register_type(participant);
  return participant->create_topic("rt/" + name, type.get_type_name(), TOPIC_QOS_DEFAULT);
}

template <typename Type>
DataWriter *create_writer(DomainParticipant *participant, const std::string &name, bool is_latched) {
  DataWriterQos qos;
  qos.reliability().kind = RELIABLE_RELIABILITY_QOS;
  qos.durability().kind = is_latched ? TRANSIENT_LOCAL_DURABILITY_QOS : VOLATILE_DURABILITY_QOS;
  qos.data_sharing().off();
  return participant->create_publisher(PUBLISHER_QOS_DEFAULT)
      ->create_datawriter(create_topic<Type>(participant, name), qos);
}

// A reliable, volatile subscription, as ROS 2 creates by default.
template <typename Type>
class Subscription {
 public:
  Subscription(DomainParticipant *participant, const std::string &name) {
    DataReaderQos qos;
    qos.reliability().kind = RELIABLE_RELIABILITY_QOS;
    qos.endpoint().history_memory_policy = eprosima::fastrtps::rtps::DYNAMIC_RESERVE_MEMORY_MODE;
    qos.data_sharing().off();
    reader_ = participant->create_subscriber(SUBSCRIBER_QOS_DEFAULT)
                  ->create_datareader(create_topic<Type>(participant, name), qos);
  }

  typename Type::type &read_last_message() {
    SampleInfo info;
    while (reader_->take_next_sample(&message_, &info) == ReturnCode_t::RETCODE_OK) {
    }
    return message_;
  }

 private:
  DataReader *reader_;
  typename Type::type message_;
};

Twist_ &get_twist(Twist_ &command) { return command; }
Twist_ &get_twist(TwistStamped_ &command) { return command.twist(); }

template <typename CommandType>
void run_node(DomainParticipant *participant, const char *neighbour_path) {
  Subscription<CommandType> drive(participant, "cmd_vel");
  Subscription<SpeedLimit_PubSubType> limit(participant, "speed_limit");
  Subscription<String_PubSubType> verdicts(participant, "qlease/verdicts");
  Subscription<DiagnosticArray_PubSubType> diagnostics(participant, "diagnostics");
  DataWriter *commands = create_writer<CommandType>(participant, "cmd_vel_unclamped", false);
  DataWriter *neighbours = create_writer<String_PubSubType>(participant, "neighbours", false);
  String_ text;
  text.data("zone-0");
  create_writer<String_PubSubType>(participant, "zone", true)->write(&text);
  typename CommandType::type command;
  get_twist(command).linear().x(1.2);
  while (true) {
    commands->write(&command);
    if (std::getline(std::ifstream(neighbour_path), text.data())) {
      neighbours->write(&text);
    }
    const auto &statuses = diagnostics.read_last_message().status();
    const std::string &verdict_json = verdicts.read_last_message().data();
    if (!statuses.empty() && !verdict_json.empty()) {
      std::cout << R"({"speed":)" << get_twist(drive.read_last_message()).linear().x()
                << R"(,"limit":)" << limit.read_last_message().speed_limit()
                << R"(,"level":)" << int{statuses[0].level()}
                << R"(,"last_key":)" << std::quoted(statuses[0].values().back().key())
                << R"(,"verdicts":)" << verdict_json << "}" << std::endl;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

int main(int argc, char **argv) {
  if (argc != 4) {
    std::cerr << "usage: fastdds_node DOMAIN_ID Twist|TwistStamped NEIGHBOUR_FILE\n";
    return 2;
  }
  auto transport = std::make_shared<eprosima::fastdds::rtps::UDPv4TransportDescriptor>();
  transport->interfaceWhiteList.emplace_back("127.0.0.1");
  DomainParticipantQos qos;
  qos.transport().use_builtin_transports = false;
  qos.transport().user_transports.push_back(transport);
  auto *participant = DomainParticipantFactory::get_instance()->create_participant(std::stoi(argv[1]), qos);
  if (std::string(argv[2]) == "Twist") {
    run_node<Twist_PubSubType>(participant, argv[3]);
  } else {
    run_node<TwistStamped_PubSubType>(participant, argv[3]);
  }
}
