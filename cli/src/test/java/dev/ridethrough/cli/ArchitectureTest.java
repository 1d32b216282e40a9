package dev.ridethrough.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures;
import java.io.File;
import java.io.RandomAccessFile;
import java.util.Timer;
import org.junit.jupiter.api.Test;

/** Checks the shipped modules, all of which are on this module's class path. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.ridethrough");

  private static final String[] STATE_MACHINE_PACKAGES = {
    "dev.ridethrough.core..", "dev.ridethrough.gateway..", "dev.ridethrough.worker.."
  };

  private static final String NONDETERMINISTIC_CALLS =
      String.join(
          "|",
          "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|getenv|getProperty|out|err)\\b.*",
          "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
          "java\\.lang\\.Math\\.random\\(\\)",
          "java\\.util\\.UUID\\.randomUUID\\(\\)",
          "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
          "java\\.util\\..*\\.parallel\\w*\\(.*");

  @Test
  void modulesDependInOneDirection() {
    var architecture =
        Architectures.layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .withOptionalLayers(true);
    for (String module :
        "core gateway worker sql formats broker runtime postgres migration client generator cli"
            .split(" ")) {
      architecture.layer(module).definedBy("dev.ridethrough." + module + "..");
    }
    architecture.whereLayer("core").mayNotAccessAnyLayer();
    architecture.whereLayer("client").mayNotAccessAnyLayer();
    architecture.whereLayer("generator").mayOnlyAccessLayers("client");
    architecture.whereLayer("gateway").mayOnlyAccessLayers("core");
    architecture.whereLayer("worker").mayOnlyAccessLayers("core");
    architecture.whereLayer("sql").mayOnlyAccessLayers("core");
    architecture.whereLayer("formats").mayOnlyAccessLayers("core");
    architecture.whereLayer("broker").mayOnlyAccessLayers("core");
    architecture
        .whereLayer("runtime")
        .mayOnlyAccessLayers("core", "gateway", "worker", "sql", "formats", "broker");
    architecture
        .whereLayer("migration")
        .mayOnlyAccessLayers("core", "gateway", "broker", "runtime");
    architecture.whereLayer("postgres").mayOnlyAccessLayers("core", "gateway", "sql", "runtime");
    architecture.check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.ridethrough.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void stateMachinesUseNoIoOrThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(STATE_MACHINE_PACKAGES)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.net..",
                    "java.nio.channels..",
                    "java.nio.file..",
                    "java.util.concurrent.locks..",
                    "org.apache.kafka..")
                .or(belongToAnyOf(File.class, RandomAccessFile.class, Thread.class, Timer.class)))
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.util\\.concurrent\\.\\w*(Executor|Future|Thread|ForkJoin)\\w*|.*\\.SecureRandom")
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoClockOrUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(STATE_MACHINE_PACKAGES)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "the result differs between runs of one simulation seed",
                access -> access.getTarget().getFullName().matches(NONDETERMINISTIC_CALLS)))
        .check(CLASSES);
  }

  @Test
  void gatewayApiAndSinkDoNotDependOnHttp() {
    noClasses()
        .that()
        .resideInAnyPackage("..runtime.api..", "..runtime.result..", "..runtime.sink..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty.handler.codec.http..", "..runtime.http..")
        .check(CLASSES);
  }

  @Test
  void onlySqlModuleUsesCalcite() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.ridethrough.sql..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.calcite..")
        .check(CLASSES);
  }
}
