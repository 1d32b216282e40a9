package dev.ridethrough.verification;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

class IndependenceTest {
  /** An oracle that shared code with the engine could share its bugs. */
  @Test
  void oraclesShareNoCodeWithEngine() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.ridethrough.core..",
            "dev.ridethrough.sql..",
            "dev.ridethrough.formats..",
            "dev.ridethrough.runtime..")
        .check(
            new ClassFileImporter()
                .importPackages(
                    "dev.ridethrough.verification",
                    "dev.ridethrough.generator",
                    "dev.ridethrough.sqloracle"));
  }
}
