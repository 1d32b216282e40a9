<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ridethrough</groupId>
    <artifactId>ridethrough</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>ridethrough-cli</artifactId>
  <description>Commands, the broker role and the local cluster launcher.</description>

  <dependencies>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-generator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>${kafka.version}</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>1.6.8</version>
    </dependency>
  </dependencies>
</project>
